//! Zone abbreviations, with the meanings that they have in PostgreSQL 15's `Default` set.

use Meaning::{Minutes, Varying};

#[derive(Clone, Copy)]
pub(super) enum Meaning {
    /// A constant offset east of UTC.
    Minutes(i32),
    /// The offset that the abbreviation had at the time in this zone.
    Varying(&'static str),
}

/// Returns the index in [`ABBREVIATIONS`] of `name`, in any case.
pub(super) fn find_abbreviation(name: &str) -> Option<usize> {
    ABBREVIATIONS.binary_search_by(|entry| super::zone_database::compare_names(entry.0, name)).ok()
}

/// Sorted by name.
#[rustfmt::skip]
pub(super) const ABBREVIATIONS: &[(&str, Meaning)] = &[
    ("acdt", Minutes(630)), ("acsst", Minutes(630)), ("acst", Minutes(570)), ("act", Minutes(-300)),
    ("acwst", Minutes(525)), ("adt", Minutes(-180)), ("aedt", Minutes(660)), ("aesst", Minutes(660)),
    ("aest", Minutes(600)), ("aft", Minutes(270)), ("akdt", Minutes(-480)), ("akst", Minutes(-540)),
    ("almst", Minutes(420)), ("almt", Minutes(360)), ("amst", Varying("Asia/Yerevan")), ("amt", Minutes(-240)),
    ("anast", Varying("Asia/Anadyr")), ("anat", Varying("Asia/Anadyr")),
    ("arst", Varying("America/Argentina/Buenos_Aires")), ("art", Varying("America/Argentina/Buenos_Aires")),
    ("ast", Minutes(-240)), ("awsst", Minutes(540)), ("awst", Minutes(480)), ("azost", Minutes(0)),
    ("azot", Minutes(-60)), ("azst", Varying("Asia/Baku")), ("azt", Varying("Asia/Baku")), ("bdst", Minutes(120)),
    ("bdt", Minutes(360)), ("bnt", Minutes(480)), ("bort", Minutes(480)), ("bot", Minutes(-240)),
    ("bra", Minutes(-180)), ("brst", Minutes(-120)), ("brt", Minutes(-180)), ("bst", Minutes(60)),
    ("btt", Minutes(360)), ("cadt", Minutes(630)), ("cast", Minutes(570)), ("cct", Minutes(480)),
    ("cdt", Minutes(-300)), ("cest", Minutes(120)), ("cet", Minutes(60)), ("cetdst", Minutes(120)),
    ("chadt", Minutes(825)), ("chast", Minutes(765)), ("chut", Minutes(600)), ("ckt", Varying("Pacific/Rarotonga")),
    ("clst", Minutes(-180)), ("clt", Varying("America/Santiago")), ("cot", Minutes(-300)), ("cst", Minutes(-360)),
    ("cxt", Minutes(420)), ("davt", Varying("Antarctica/Davis")), ("ddut", Minutes(600)),
    ("easst", Varying("Pacific/Easter")), ("east", Varying("Pacific/Easter")), ("eat", Minutes(180)),
    ("edt", Minutes(-240)), ("eest", Minutes(180)), ("eet", Minutes(120)), ("eetdst", Minutes(180)),
    ("egst", Minutes(0)), ("egt", Minutes(-60)), ("est", Minutes(-300)), ("fet", Minutes(180)), ("fjst", Minutes(780)),
    ("fjt", Minutes(720)), ("fkst", Varying("Atlantic/Stanley")), ("fkt", Varying("Atlantic/Stanley")),
    ("fnst", Minutes(-60)), ("fnt", Minutes(-120)), ("galt", Minutes(-360)), ("gamt", Minutes(-540)),
    ("gest", Varying("Asia/Tbilisi")), ("get", Varying("Asia/Tbilisi")), ("gft", Minutes(-180)), ("gilt", Minutes(720)),
    ("gmt", Minutes(0)), ("gyt", Varying("America/Guyana")), ("hkt", Minutes(480)), ("hst", Minutes(-600)),
    ("ict", Minutes(420)), ("idt", Minutes(180)), ("iot", Varying("Indian/Chagos")), ("irkst", Varying("Asia/Irkutsk")),
    ("irkt", Varying("Asia/Irkutsk")), ("irt", Minutes(210)), ("ist", Minutes(120)), ("jayt", Minutes(540)),
    ("jst", Minutes(540)), ("kdt", Minutes(600)), ("kgst", Minutes(360)), ("kgt", Varying("Asia/Bishkek")),
    ("kost", Varying("Pacific/Kosrae")), ("krast", Varying("Asia/Krasnoyarsk")), ("krat", Varying("Asia/Krasnoyarsk")),
    ("kst", Minutes(540)), ("lhdt", Varying("Australia/Lord_Howe")), ("lhst", Minutes(630)), ("ligt", Minutes(600)),
    ("lint", Varying("Pacific/Kiritimati")), ("lkt", Varying("Asia/Colombo")), ("magst", Varying("Asia/Magadan")),
    ("magt", Varying("Asia/Magadan")), ("mart", Minutes(-570)), ("mawt", Varying("Antarctica/Mawson")),
    ("mdt", Minutes(-360)), ("mest", Minutes(120)), ("mesz", Minutes(120)), ("met", Minutes(60)),
    ("metdst", Minutes(120)), ("mez", Minutes(60)), ("mht", Minutes(720)), ("mmt", Minutes(390)), ("mpt", Minutes(600)),
    ("msd", Minutes(240)), ("msk", Varying("Europe/Moscow")), ("mst", Minutes(-420)), ("must", Minutes(300)),
    ("mut", Minutes(240)), ("mvt", Minutes(300)), ("myt", Minutes(480)), ("ndt", Minutes(-150)), ("nft", Minutes(-210)),
    ("novst", Varying("Asia/Novosibirsk")), ("novt", Varying("Asia/Novosibirsk")), ("npt", Minutes(345)),
    ("nst", Minutes(-210)), ("nut", Varying("Pacific/Niue")), ("nzdt", Minutes(780)), ("nzst", Minutes(720)),
    ("nzt", Minutes(720)), ("omsst", Varying("Asia/Omsk")), ("omst", Varying("Asia/Omsk")), ("pdt", Minutes(-420)),
    ("pet", Minutes(-300)), ("petst", Varying("Asia/Kamchatka")), ("pett", Varying("Asia/Kamchatka")),
    ("pgt", Minutes(600)), ("pht", Minutes(480)), ("pkst", Minutes(360)), ("pkt", Minutes(300)),
    ("pmdt", Minutes(-120)), ("pmst", Minutes(-180)), ("pont", Minutes(660)), ("pst", Minutes(-480)),
    ("pwt", Minutes(540)), ("pyst", Minutes(-180)), ("pyt", Varying("America/Asuncion")), ("ret", Minutes(240)),
    ("sadt", Minutes(630)), ("sast", Minutes(120)), ("sct", Minutes(240)), ("sgt", Varying("Asia/Singapore")),
    ("taht", Minutes(-600)), ("tft", Minutes(300)), ("tjt", Minutes(300)), ("tkt", Varying("Pacific/Fakaofo")),
    ("tmt", Varying("Asia/Ashgabat")), ("tot", Minutes(780)), ("trut", Minutes(600)), ("tvt", Minutes(720)),
    ("uct", Minutes(0)), ("ulast", Minutes(540)), ("ulat", Varying("Asia/Ulaanbaatar")), ("ut", Minutes(0)),
    ("utc", Minutes(0)), ("uyst", Minutes(-120)), ("uyt", Minutes(-180)), ("uzst", Minutes(360)), ("uzt", Minutes(300)),
    ("vet", Varying("America/Caracas")), ("vlast", Varying("Asia/Vladivostok")), ("vlat", Varying("Asia/Vladivostok")),
    ("volt", Varying("Europe/Volgograd")), ("vut", Minutes(660)), ("wadt", Minutes(480)), ("wakt", Minutes(720)),
    ("wast", Minutes(420)), ("wat", Minutes(60)), ("wdt", Minutes(540)), ("wet", Minutes(0)), ("wetdst", Minutes(60)),
    ("wft", Minutes(720)), ("wgst", Minutes(-120)), ("wgt", Minutes(-180)), ("xjt", Minutes(360)),
    ("yakst", Varying("Asia/Yakutsk")), ("yakt", Varying("Asia/Yakutsk")), ("yapt", Minutes(600)),
    ("yekst", Minutes(360)), ("yekt", Varying("Asia/Yekaterinburg")), ("z", Minutes(0)), ("zulu", Minutes(0)),
];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TimeZone;

    #[test]
    fn every_abbreviation_resolves() {
        for (index, (name, _)) in ABBREVIATIONS.iter().enumerate() {
            assert_eq!(find_abbreviation(&name.to_uppercase()), Some(index));
            TimeZone::parse_specification(name).unwrap();
        }
    }
}
