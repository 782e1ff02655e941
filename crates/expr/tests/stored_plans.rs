//! Plans of format 1 have no cast from `json` to `jsonb` or from `bpchar` to `text`, so their functions and output
//! columns receive the datums of newly written rows unconverted.

use tidemark_expr::resolve_operator;
use tidemark_repr::{Arena, Datum, Key, ScalarType, TimeZone, to_text};

#[test]
fn an_unconverted_datum_acts_as_the_converted_one() {
    let cases = [
        (ScalarType::Jsonb, Datum::Json(r#" {"b":0,"b":1e0, "a":[ ]}"#), Datum::Jsonb(r#"{"a": [], "b": 1}"#)),
        (ScalarType::Text, Datum::PaddedText("ab  "), Datum::Text("ab")),
    ];
    for (scalar_type, unconverted, converted) in cases {
        let format_datum = |datum| to_text(datum, scalar_type, TimeZone::UTC);
        assert_eq!(format_datum(unconverted), format_datum(converted));
        assert_eq!(unconverted, converted);
        assert_eq!(Key::pack([unconverted]), Key::pack([converted]));
        let (operator, arena) =
            (resolve_operator("||", &[scalar_type; 2], TimeZone::UTC).unwrap().function, Arena::new());
        let concatenate_datum = |datum| operator.apply(&[datum; 2], &arena).unwrap().to_string();
        assert_eq!(concatenate_datum(unconverted), concatenate_datum(converted));
    }
}
