//! Round trips, key order, and decoders on arbitrary input.

use num_bigint::BigInt;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tidemark_repr::datetime::{CivilDate, DAY_US, MIN_DATE};
use tidemark_repr::{
    Arena, Datum, Interval, Key, KeyPacker, Numeric, Row, RowBatch, RowRef, ScalarType, TYPE_DESCRIPTORS, TimeZone,
    compute_partition, jsonb, parse_binary, parse_text, to_text, write_binary,
};

fn generate_integer() -> impl Strategy<Value = i64> {
    prop_oneof![(any::<i64>(), 0..64).prop_map(|(bits, shift)| bits >> shift), Just(i64::MIN), Just(i64::MAX)]
}

fn generate_numeric() -> impl Strategy<Value = Numeric<'static>> {
    let long = (any::<i128>(), 1..128, 0..60u8).prop_map(|(bits, shift, scale)| (bits >> shift, scale));
    let short = (-3..3i128, 0..3u32, 0..3u8).prop_map(|(digit, zeros, scale)| (digit * 10i128.pow(zeros), scale));
    let narrow =
        prop_oneof![long, short].prop_map(|(coefficient, scale)| Numeric::from_parts(coefficient, scale).unwrap());
    let wide = "-?([0-9]{37,60}(e-[0-9]{1,3})?|[0-3]\\.0{37,39}|[0-3]e(3[7-9]|-20[01]|-255))"
        .prop_map(|text| Numeric::parse(&text, Box::leak(Box::default())).unwrap());
    prop_oneof![10 => narrow, 5 => wide, 1 => Just(Numeric::NAN)]
}

fn generate_json() -> impl Strategy<Value = String> {
    let text = || "[a\"\\\\\n\u{1}é,:\\]]{0,3}";
    let leaf = prop_oneof![
        select(&["null", "true", "false", "1", "1.0", "-0.5", "20", "0"][..]).prop_map(str::to_owned),
        text().prop_map(|text| jsonb::encode_string(&text)),
    ];
    leaf.prop_recursive(3, 12, 3, move |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(jsonb::build_array),
            vec((text(), inner), 0..3).prop_map(jsonb::build_object)
        ]
    })
}

fn generate_value(scalar_type: ScalarType) -> BoxedStrategy<Row> {
    let pack = |datum: Datum<'_>| Row::pack([datum]);
    let timestamps = prop_oneof![MIN_DATE * DAY_US..i64::MAX / 2, 0..1i64 << 52, Just(i64::MIN), Just(i64::MAX)];
    match scalar_type {
        ScalarType::Bool => any::<bool>().prop_map(move |value| pack(value.into())).boxed(),
        ScalarType::Int2 => any::<i16>().prop_map(move |value| pack(value.into())).boxed(),
        ScalarType::Int8 => generate_integer().prop_map(move |value| pack(value.into())).boxed(),
        ScalarType::Float4 => proptest::num::f32::ANY.prop_map(move |value| pack(f64::from(value).into())).boxed(),
        ScalarType::Float8 => proptest::num::f64::ANY.prop_map(move |value| pack(value.into())).boxed(),
        ScalarType::Numeric(_) => generate_numeric().prop_map(move |value| pack(value.into())).boxed(),
        ScalarType::Text => {
            "[a\u{1}\u{2} é\"\\\\{,]{0,3}|NULL|[a-z]{60,200}".prop_map(move |text| pack(Datum::Text(&text))).boxed()
        }
        ScalarType::Date => (MIN_DATE as i32..1 << 24).prop_map(move |days| pack(Datum::Date(days))).boxed(),
        ScalarType::Time => (0..=DAY_US).prop_map(move |time_us| pack(Datum::Time(time_us))).boxed(),
        ScalarType::Timestamp => timestamps.prop_map(move |value| pack(Datum::Timestamp(value))).boxed(),
        ScalarType::TimestampTz => timestamps.prop_map(move |value| pack(Datum::TimestampTz(value))).boxed(),
        ScalarType::Interval => (-30..30, -70..70, generate_integer())
            .prop_map(move |(months, days, time_us)| pack(Interval { months, days, microseconds: time_us / 2 }.into()))
            .boxed(),
        ScalarType::Uuid => any::<[u8; 16]>().prop_map(move |bytes| pack(Datum::Uuid(bytes))).boxed(),
        ScalarType::Jsonb => generate_json().prop_map(move |document| pack(Datum::Jsonb(&document))).boxed(),
        ScalarType::Json => (generate_json(), select(&["", " "][..]))
            .prop_map(move |(document, space)| pack(Datum::Json(&format!("{space}{document}"))))
            .boxed(),
        ScalarType::Char(None) => "[a\t ]{0,3}"
            .prop_map(move |text| pack(if text.ends_with(' ') { Datum::PaddedText(&text) } else { Datum::Text(&text) }))
            .boxed(),
        ScalarType::Bytea => {
            vec(select(&[0, 1, 2, 255][..]), 0..4).prop_map(move |bytes| pack(Datum::Bytes(&bytes))).boxed()
        }
        _ => vec(generate_nullable(scalar_type.get_element_type().unwrap()), 0..4)
            .prop_map(move |elements| pack(Datum::Array(&concatenate_rows(&elements))))
            .boxed(),
    }
}

fn generate_nullable(scalar_type: ScalarType) -> BoxedStrategy<Row> {
    prop_oneof![6 => generate_value(scalar_type), 1 => Just(Row::pack([Datum::Null]))].boxed()
}

fn generate_type() -> impl Strategy<Value = ScalarType> {
    let names = "bool int2 int8 float4 float8 numeric text date time timestamp timestamptz interval uuid jsonb bytea \
        json bpchar text[] numeric[] jsonb[] bpchar[]";
    select(names.split_whitespace().map(|name| ScalarType::from_name(name).unwrap()).collect::<Vec<_>>())
}

fn concatenate_rows(rows: &[Row]) -> Row {
    rows.iter().flat_map(|row| row.iter()).collect()
}

fn generate_row_pair() -> impl Strategy<Value = [Row; 2]> {
    vec(generate_type(), 1..3).prop_flat_map(|types| {
        let columns: Vec<_> = types.into_iter().map(generate_nullable).collect();
        [columns.clone(), columns].map(|columns| columns.prop_map(|values| concatenate_rows(&values)))
    })
}

fn list_all_types() -> impl Iterator<Item = ScalarType> {
    let base_types = TYPE_DESCRIPTORS.iter().map(|descriptor| descriptor.scalar_type);
    let modified = [ScalarType::Numeric(Some((4, 2))), ScalarType::Varchar(Some(2)), ScalarType::Char(Some(2))];
    base_types.clone().chain(base_types.filter_map(|base| base.to_array().ok())).chain(modified)
}

fn generate_malformed_text() -> impl Strategy<Value = String> {
    let fragments = "0|1|12|2024|99999999999|4294967295|9223372036854775807|-|+|.|:|/|,| |e|T|P|Z|é|\"|\\|\\u|\\x|d83d|{|}|[|]|(|)|\
        null|day|mil|ago|BC|pm|Jan|UTC|<|>|2024-01-01|10:00";
    vec(select(fragments.split('|').collect::<Vec<_>>()), 0..8).prop_map(|parts| parts.concat())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases.max(2000), ..ProptestConfig::default() })]

    #[test]
    fn rows_preserve_numbers_and_text(integer in generate_integer(), number in generate_numeric(), text in ".{0,80}") {
        let row = Row::pack([integer.into(), number.into(), Datum::Text(&text)]);
        prop_assert_eq!(row.count_columns(), 3);
        prop_assert_eq!(row.get_datum(0), Datum::Int(integer));
        prop_assert_eq!(row.get_datum(1).to_string(), number.to_string());
        prop_assert_eq!(row.split_at(2).1.unpack(), [Datum::Text(&text)]);
    }

    #[test]
    fn wire_formats_round_trip(
        (scalar_type, row) in generate_type().prop_flat_map(|scalar_type| (Just(scalar_type), generate_value(scalar_type))),
        zone_name in select(&["UTC", "America/St_Johns", "5.75"][..]),
    ) {
        let (arena, zone, mut bytes) = (Arena::new(), TimeZone::parse(zone_name).unwrap(), Vec::new());
        prop_assert_eq!(TimeZone::parse(&zone.to_string()), Ok(zone));
        let text = to_text(row.get_datum(0), scalar_type, zone);
        prop_assert_eq!(&Row::pack([parse_text(&text, scalar_type, zone, &arena)?]), &row);
        write_binary(row.get_datum(0), scalar_type, &mut bytes)?;
        prop_assert_eq!(&Row::pack([parse_binary(&bytes, scalar_type, &arena)?]), &row);
    }

    #[test]
    fn keys_compare_as_datums([left, right] in generate_row_pair()) {
        let expected = left.iter().cmp(right.iter());
        prop_assert_eq!(Key::pack(&*left).cmp(&Key::pack(&*right)), expected);
        let pack_descending = |row: &Row| {
            let mut packer = KeyPacker::new();
            row.iter().for_each(|datum| packer.push_ordered(datum, true, true));
            packer.finish()
        };
        prop_assert_eq!(pack_descending(&right).cmp(&pack_descending(&left)), expected);
        let prefix = Key::from_columns(&left, &[0]);
        let is_in_range = (prefix.clone()..prefix.to_prefix_end()).contains(&Key::pack(&*right));
        prop_assert_eq!(is_in_range, left.get_datum(0) == right.get_datum(0));
    }

    #[test]
    fn consolidation_sums_diffs(updates in vec((0..5i64, -2..3i64), 0..30)) {
        let batch: RowBatch = updates.iter().map(|(value, diff)| (Row::pack([Datum::Int(*value)]), *diff)).collect();
        let batch: RowBatch = postcard::from_bytes(&postcard::to_stdvec(&batch)?)?;
        let sum_diffs = |value| updates.iter().filter(|update| update.0 == value).map(|update| update.1).sum();
        let expected: RowBatch =
            (0..5).map(|value| (Row::pack([Datum::Int(value)]), sum_diffs(value))).filter(|entry| entry.1 != 0).collect();
        prop_assert_eq!(batch.consolidate(), expected);
    }

    #[test]
    fn numeric_arithmetic_equals_rational_arithmetic(left in generate_numeric(), right in generate_numeric()) {
        let [left, right] = [left, right].map(|value| if value.is_nan() { Numeric::ZERO } else { value });
        let ((left_numerator, left_unit), (right_numerator, right_unit)) = (left.to_ratio(), right.to_ratio());
        let (left_scaled, right_scaled) = (&left_numerator * &right_unit, &right_numerator * &left_unit);
        let unit = left_unit * right_unit;
        let (arena, format_value) = (Arena::new(), |value: Numeric<'_>| value.to_string());
        let round = |numerator: BigInt, denominator, scale| Numeric::from_ratio(&numerator, denominator, scale, &arena).map(format_value);
        let (sum_scale, product_scale) = (left.get_scale().max(right.get_scale()), left.get_scale() + right.get_scale());
        prop_assert_eq!(left.cmp(&right), left_scaled.cmp(&right_scaled));
        prop_assert_eq!(left.checked_add(right, &arena).map(format_value), round(&left_scaled + &right_scaled, &unit, sum_scale));
        prop_assert_eq!(left.checked_mul(right, &arena).map(format_value), round(left_numerator * right_numerator, &unit, product_scale));
        prop_assert_eq!(left.checked_div(right, &arena).map(format_value), round(left_scaled, &right_scaled, left.select_division_scale(right)));
    }

    #[test]
    fn calendar_conversions_round_trip(days in MIN_DATE..1 << 31) {
        let date = CivilDate::from_days(days);
        prop_assert!(date.is_valid());
        prop_assert_eq!(date.to_days(), days);
    }

    #[test]
    fn binary_decoders_accept_any_bytes(bytes in vec(prop_oneof![any::<u8>(), 0..14u8, Just(0), Just(0)], 0..28)) {
        let row = RowRef::from_bytes(&bytes);
        let datums = row.unpack();
        prop_assert!(datums.len() <= row.count_columns());
        prop_assert!(Key::pack(row).len() >= datums.iter().map(Datum::to_string).count());
        let batch = postcard::from_bytes::<RowBatch>(&bytes).unwrap_or_default();
        prop_assert!(batch.consolidate().iter().count() <= batch.iter().count());
        let arena = Arena::new();
        for scalar_type in list_all_types() {
            for length in [bytes.len(), bytes.len().min(4), bytes.len().min(8), bytes.len().min(10)] {
                let encoded = Row::pack(parse_binary(&bytes[..length], scalar_type, &arena));
                prop_assert_eq!(encoded.validate(), Ok(()));
            }
        }
    }

    #[test]
    fn accepted_text_has_a_stable_output(text in generate_malformed_text()) {
        let (arena, zone) = (Arena::new(), TimeZone::parse(&text).unwrap_or_default());
        for scalar_type in list_all_types() {
            if let Ok(datum) = parse_text(&text, scalar_type, zone, &arena) {
                let output = to_text(datum, scalar_type, zone);
                prop_assert_eq!(parse_text(&output, scalar_type, zone, &arena), Ok(datum), "{}", scalar_type);
            }
        }
    }
}

/// Stored data depends on these values.
#[test]
fn stored_formats_are_stable() {
    let number = Numeric::from_parts(-150, 2).unwrap();
    let row = Row::pack([Datum::Null, true.into(), 5.into(), 300.into(), number.into(), "hi".into(), Datum::Date(1)]);
    assert_eq!(row.as_bytes(), [0, 2, 133, 17, 44, 1, 33, 2, 106, 255, 66, 104, 105, 4, 1, 0, 0, 0]);
    assert_eq!(Key::pack([300.into(), "hi".into()]).as_bytes(), [0x22, 1, 44, 0x32, 104, 105, 0]);
    // The first output of splitmix64 with seed 0 is 0xe220a8397b1dcdaf.
    assert_eq!(compute_partition([Datum::Int(0x9e37_79b9_7f4a_7c15_u64 as i64)], 1 << 16), 0xcdaf);
}

#[test]
fn hot_types_stay_small() {
    assert_eq!([size_of::<Datum<'_>>(), size_of::<Row>(), size_of::<Key>()], [24; 3]);
}

#[test]
fn deep_json_is_refused() {
    let error = jsonb::normalize(&"[".repeat(100_000)).unwrap_err();
    assert_eq!(error.state, tidemark_repr::SqlState::STATEMENT_TOO_COMPLEX);
}
