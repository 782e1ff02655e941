//! Strings, patterns, JSON documents and arrays. [`crate::grammar`] describes the notation.

use crate::grammar::Rules;

/// The rule `TYPE input` has the texts that are cast to `TYPE`, valid or not.
#[rustfmt::skip]
pub const SAMPLES: Rules = &[
    ("text", "1;;abc;a; Hello, wörld_x ;b;a,b,,c;it's \\ \"q\";select;ÄÖß"),
    ("unknown", "1;abc "),
    ("varchar", "1;abc "),
    ("char(5)", "1;ab;abcde;"),
    ("name", "UTF8"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
    ("bytea", "\\x616263;;\\x00ff5c"),
    ("jsonb", r#"{"a": 1, "b": [1, "a", null, {"c": 2.0}], "abc": null};[1, "a", [2], {"a": "x\ny"}];"a";1.50;true;null;{};[];{"b": [{"c": 2}]}"#),
    ("json", r#"{"b":1, "a" : [1,"a",null], "b":2};[1e2, {"a":null}];"a";null;{};[]"#),
    ("text[]", "{a,b};{};{b,3,c};{1};{b,-1};{a,NULL};{b,9};{z}"),
    ("int4[]", "{1,2,NULL,2};{};{2}"),
    ("numeric[]", "{1.0,2,NULL,1.00};{};{NaN,1e40}"),
    ("int2vector", "1 2 3"),
    ("like", "%;a%;%b%;_;a_c;%C;%\\_x_;%,%,%c;;%l%l%d%"),
    ("regex", "b;^a;(a)(x)?;[[:alpha:]]+;\\s*;,;l+o;[^a-b];\\yw;(;\\w+$;b*;a|ab;(H|He)(l*);a.*?,"),
    ("flags", ";g;i;gi;z"),
    ("replacement", "X;<\\&\\1>;"),
    ("encoding", "hex;base64;escape;bogus"),
    ("format", "%s;%I|%L;%2$s %1$5s|%-4s%%;%x;plain"),
    ("type name", "int;hstore;varchar(3);timestamp with time zone;text[]"),
    ("type modifier", "-1;14;655366"),
    ("uuid input", "{A0EEBC999C0B4EF8BB6D6BB9BD380A11};a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11;a0eebc99"),
    ("bytea input", "a\\001\\\\;\\x0A 0b"),
    ("jsonb input", r#"{"b":1,"aa":2,"a":3,"b":4}; [1e2,-0,1.5E-2,0.0] ;"\u00e9\ud83d\ude00\u0001\/";[1,];01;1.;{"a"};tru;"\x";[1] 2;;{,}"#),
    ("text[] input", r#"{ a b , "c,d" ,null,"NULL","",e\"f};{a,};{"a"b};a;{a"#),
    ("regtype input", "integer;varchar(3);timestamp with time zone;text[];hstore"),
];

#[rustfmt::skip]
pub const GRAMMAR: Rules = &[
    ("character", "a;a;b;b;c;A;B;1;2; ;,;-;_;%;.;\\;';\";é;É;ß;日;😀;\n;\t"),
    ("text", "«character»;«character*»;«character*»«character*»«character*»"),
    ("varchar", "«text»"),
    ("char(5)", "«character*»"),
    ("byte", "00;27;41;5c;7f;80;c3a9;ff"),
    ("bytea", "\\x«byte*»"),
    ("json key", r#""a";"b";"c";"aa";"1";"";"é";"a\"\n""#),
    ("json element", ", «json»;,«json»"),
    ("json member", ", «json key»: «json»;,«json key»:«json»"),
    ("json", "null;true;«json key»;«json key»;«sign»«nonzero»;«nonzero».«digits»;«nonzero»«exponent»;[];{};[«json»«json element*»];{«json key»: «json»«json member*»}"),
    ("jsonb", "«json»;[«json»«json element*»];{«json key»: «json»«json member*»}"),
    ("text element", "a;b;c;aa;0;1;-1;NULL;\"\";\"a b\""),
    ("next text element", ",«text element»"),
    ("text[]", "{«text element»};{«text element»«next text element*»}"),
    ("next integer element", ",«d»;,«sign»«d»;,NULL"),
    ("int4[]", "{«d»«next integer element*»}"),
    ("like token", "%;%;_;«character»;\\«character»"),
    ("like", "«like token*»"),
    ("regex atom", "a;b;c;A;.;.;\\d;\\w;\\s;\\W;[ab];[^a];é;,;(«regex piece»«regex piece»);(«regex piece»|«regex piece»);(?:«regex piece»)"),
    ("quantifier", ";;;;*;+;?;*?;+?;??;{2};{1,2}"),
    ("regex piece", "«regex atom»«quantifier»"),
    ("regex", "«regex piece*»;^«regex piece*»;«regex piece*»$;«regex piece»|«regex piece*»"),
];
