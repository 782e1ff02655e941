//! SQL types and their PostgreSQL names and OIDs.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::datetime::IntervalQualifier;
use crate::{SqlError, SqlResult, SqlState};

/// The type of a column or an expression. The catalog stores variants by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ScalarType {
    /// A string literal, NULL or parameter whose type the context decides. Its datum is `Text`.
    Unknown,
    /// `boolean`.
    Bool,
    /// `smallint`.
    Int2,
    /// `integer`.
    Int4,
    /// `bigint`.
    Int8,
    /// `real`.
    Float4,
    /// `double precision`.
    Float8,
    /// `numeric`, with an optional precision and scale.
    Numeric(Option<(u16, u8)>),
    /// `text`.
    Text,
    /// `character varying`, with an optional maximum length.
    Varchar(Option<u32>),
    /// `character`, with an optional length.
    Char(Option<u32>),
    /// The one-character type `"char"` of the system catalogs.
    InternalChar,
    /// `name`.
    Name,
    /// `oid`.
    Oid,
    /// `regclass`.
    RegClass,
    /// `regtype`.
    RegType,
    /// `regproc`.
    RegProc,
    /// `regnamespace`.
    RegNamespace,
    /// `date`.
    Date,
    /// `time without time zone`.
    Time,
    /// `timestamp without time zone`.
    Timestamp,
    /// `timestamp with time zone`.
    TimestampTz,
    /// `interval`.
    Interval,
    /// `uuid`.
    Uuid,
    /// `json`.
    Json,
    /// `jsonb`.
    Jsonb,
    /// `bytea`.
    Bytea,
    /// `int2vector`: an array of `smallint` whose subscripts start at 0.
    Int2Vector,
    /// An anonymous record. Its datum is `Array`.
    Record,
    /// `void`. Its datum is the empty `Text`.
    Void,
    /// The type of `mz_now()`: a `bigint` to clients that is also comparable with timestamps.
    MzTimestamp,
    /// A one-dimensional array. [`ScalarType::to_array`] creates it.
    Array(ElementType),
    /// `interval` with a modifier, as in `interval day`. Stored catalogs have `Interval` as a variant without one.
    QualifiedInterval(IntervalQualifier),
    /// `timestamp(p)`, with 0 to 5 fractional digits.
    RoundedTimestamp(u8),
    /// `timestamp(p) with time zone`, with 0 to 5 fractional digits.
    RoundedTimestampTz(u8),
}

/// The element type of an array, identified by its OID. It has no modifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ElementType(u32);

/// The `pg_type` facts about a type that is not an array.
#[derive(Clone, Copy, Debug)]
pub struct TypeDescriptor {
    /// The type, without a modifier.
    pub scalar_type: ScalarType,
    /// `oid`.
    pub oid: u32,
    /// `typarray`, or 0 if there is no array of this type.
    pub array_oid: u32,
    /// `typname`.
    pub name: &'static str,
    /// The name that `format_type` and error messages use.
    pub sql_name: &'static str,
    /// `typlen`.
    pub length: i16,
    /// `typcategory`.
    pub category: char,
}

macro_rules! define_descriptors {
    ($($variant:ident $(($none:ident))?: $oid:literal, $array_oid:literal, $name:literal, $sql_name:literal, $length:literal, $category:literal;)*) => {
        /// Every type that is not an array.
        pub const TYPE_DESCRIPTORS: &[TypeDescriptor] = &[$(TypeDescriptor {
            scalar_type: ScalarType::$variant $(($none))?,
            oid: $oid,
            array_oid: $array_oid,
            name: $name,
            sql_name: $sql_name,
            length: $length,
            category: $category,
        }),*];
    };
}

define_descriptors! {
    Int8: 20, 1016, "int8", "bigint", 8, 'N';
    Int4: 23, 1007, "int4", "integer", 4, 'N';
    Text: 25, 1009, "text", "text", -1, 'S';
    Bool: 16, 1000, "bool", "boolean", 1, 'B';
    Numeric(None): 1700, 1231, "numeric", "numeric", -1, 'N';
    TimestampTz: 1184, 1185, "timestamptz", "timestamp with time zone", 8, 'D';
    Int2: 21, 1005, "int2", "smallint", 2, 'N';
    Float4: 700, 1021, "float4", "real", 4, 'N';
    Float8: 701, 1022, "float8", "double precision", 8, 'N';
    Varchar(None): 1043, 1015, "varchar", "character varying", -1, 'S';
    Char(None): 1042, 1014, "bpchar", "character", -1, 'S';
    InternalChar: 18, 1002, "char", "\"char\"", 1, 'Z';
    Name: 19, 1003, "name", "name", 64, 'S';
    Oid: 26, 1028, "oid", "oid", 4, 'N';
    RegClass: 2205, 2210, "regclass", "regclass", 4, 'N';
    RegType: 2206, 2211, "regtype", "regtype", 4, 'N';
    RegProc: 24, 1008, "regproc", "regproc", 4, 'N';
    RegNamespace: 4089, 4090, "regnamespace", "regnamespace", 4, 'N';
    Date: 1082, 1182, "date", "date", 4, 'D';
    Time: 1083, 1183, "time", "time without time zone", 8, 'D';
    Timestamp: 1114, 1115, "timestamp", "timestamp without time zone", 8, 'D';
    Interval: 1186, 1187, "interval", "interval", 16, 'T';
    Uuid: 2950, 2951, "uuid", "uuid", 16, 'U';
    Json: 114, 199, "json", "json", -1, 'U';
    Jsonb: 3802, 3807, "jsonb", "jsonb", -1, 'U';
    Bytea: 17, 1001, "bytea", "bytea", -1, 'U';
    Int2Vector: 22, 1006, "int2vector", "int2vector", -1, 'A';
    Record: 2249, 2287, "record", "record", -1, 'P';
    Void: 2278, 0, "void", "void", 4, 'P';
    Unknown: 705, 0, "unknown", "unknown", -2, 'X';
}

/// The size of the header that PostgreSQL adds to length modifiers.
const MODIFIER_OFFSET: i32 = 4;

impl ScalarType {
    /// `numeric` without a precision.
    pub const NUMERIC: Self = Self::Numeric(None);
    /// `text[]`.
    pub const TEXT_ARRAY: Self = Self::Array(ElementType(25));

    /// Returns the descriptor of this type, or of its elements if it is an `Array`.
    fn get_descriptor(self) -> &'static TypeDescriptor {
        let base = self.without_modifier();
        TYPE_DESCRIPTORS
            .iter()
            .find(|descriptor| match base {
                Self::Array(element) => descriptor.oid == element.0,
                _ => descriptor.scalar_type == base,
            })
            // Only `MzTimestamp` has no entry. It uses the first, `bigint`.
            .unwrap_or(&TYPE_DESCRIPTORS[0])
    }

    /// Returns the type with the given `oid`.
    pub fn from_oid(oid: u32) -> Option<Self> {
        TYPE_DESCRIPTORS.iter().find_map(|descriptor| {
            if descriptor.oid == oid {
                return Some(descriptor.scalar_type);
            }
            let is_array = oid != 0 && descriptor.array_oid == oid;
            is_array.then_some(Self::Array(ElementType(descriptor.oid)))
        })
    }

    /// Returns the type with the lowercase `name`, such as `int`, `_int4` or `integer[]`.
    /// `char` is `"char"`, as in `pg_type`.
    pub fn from_name(name: &str) -> Option<Self> {
        if let Some(element) = name.strip_suffix("[]").or_else(|| name.strip_prefix('_')) {
            return Self::find_base_type(element)?.to_array().ok();
        }
        Self::find_base_type(name)
    }

    fn find_base_type(name: &str) -> Option<Self> {
        let name = match name {
            "int" => "int4",
            "float" => "float8",
            "decimal" | "dec" => "numeric",
            other => other,
        };
        let mut descriptors = TYPE_DESCRIPTORS.iter();
        let found = descriptors.find(|entry| entry.name == name || entry.sql_name == name)?;
        Some(found.scalar_type)
    }

    /// Returns the OID.
    pub fn get_oid(self) -> u32 {
        match self {
            Self::Array(_) => self.get_descriptor().array_oid,
            _ => self.get_descriptor().oid,
        }
    }

    /// Returns `pg_type.typname`, which also names the result column of a cast. For an array it
    /// is the name of the element type.
    pub fn get_name(self) -> &'static str {
        self.get_descriptor().name
    }

    /// Returns `pg_type.typlen`.
    pub fn get_length(self) -> i16 {
        match self {
            Self::Array(_) => -1,
            _ => self.get_descriptor().length,
        }
    }

    /// Returns `pg_type.typcategory`.
    pub fn get_category(self) -> char {
        match self {
            Self::Array(_) => 'A',
            _ => self.get_descriptor().category,
        }
    }

    /// Returns `pg_attribute.atttypmod`.
    pub fn get_modifier(self) -> i32 {
        match self {
            Self::Numeric(Some((precision, scale))) => {
                (i32::from(precision) << 16 | i32::from(scale)) + MODIFIER_OFFSET
            }
            Self::Varchar(Some(length)) | Self::Char(Some(length)) => (length as i32).saturating_add(MODIFIER_OFFSET),
            Self::QualifiedInterval(qualifier) => qualifier.to_modifier(),
            Self::RoundedTimestamp(precision) | Self::RoundedTimestampTz(precision) => precision.into(),
            _ => -1,
        }
    }

    /// Returns this type with the given `pg_attribute.atttypmod`.
    pub fn with_modifier(self, modifier: i32) -> Self {
        let precision = u8::try_from(modifier).ok().filter(|precision| *precision < 6);
        let bits = u32::try_from(modifier.saturating_sub(MODIFIER_OFFSET)).ok();
        match self {
            Self::Numeric(_) => Self::Numeric(bits.map(|bits| ((bits >> 16) as u16, bits as u8))),
            Self::Varchar(_) => Self::Varchar(bits),
            Self::Char(_) => Self::Char(bits),
            Self::Timestamp | Self::RoundedTimestamp(_) => precision.map_or(Self::Timestamp, Self::RoundedTimestamp),
            Self::TimestampTz | Self::RoundedTimestampTz(_) => {
                precision.map_or(Self::TimestampTz, Self::RoundedTimestampTz)
            }
            Self::Interval | Self::QualifiedInterval(_) => {
                IntervalQualifier::from_modifier(modifier).map_or(Self::Interval, Self::QualifiedInterval)
            }
            other => other,
        }
    }

    /// Returns this type without its length, precision or scale.
    pub fn without_modifier(self) -> Self {
        self.with_modifier(-1)
    }

    /// Returns the type of arrays of this type.
    pub fn to_array(self) -> SqlResult<Self> {
        match (self, self.get_descriptor()) {
            (Self::Array(_), _) => Err(SqlError::unsupported("a multidimensional array")),
            (_, TypeDescriptor { array_oid: 0, .. }) => Err(SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("could not find array type for data type {self}"),
            )),
            (_, descriptor) => Ok(Self::Array(ElementType(descriptor.oid))),
        }
    }

    /// Returns the element type of an array or an `int2vector`.
    pub fn get_element_type(self) -> Option<Self> {
        match self {
            Self::Array(_) => Some(self.get_descriptor().scalar_type),
            Self::Int2Vector => Some(Self::Int2),
            _ => None,
        }
    }

    /// Returns whether this is `smallint`, `integer` or `bigint`.
    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8 | Self::MzTimestamp)
    }

    /// Returns whether this is `oid` or one of its `reg*` aliases.
    pub fn is_oid(self) -> bool {
        use ScalarType::*;
        matches!(self, Oid | RegClass | RegType | RegProc | RegNamespace)
    }

    /// Returns whether values are object identifiers that the catalog turns into names.
    pub fn is_object_name(self) -> bool {
        matches!(self, Self::RegClass | Self::RegNamespace | Self::RegProc)
    }

    /// Returns whether this is an object name or an array of them.
    pub fn has_object_names(self) -> bool {
        self.get_printable_type() != self
    }

    /// Returns the type to which a value is cast so that printing it does not need the catalog.
    pub fn get_printable_type(self) -> Self {
        match self.get_element_type() {
            None if self.is_object_name() => Self::Text,
            Some(element_type) if element_type.is_object_name() => Self::TEXT_ARRAY,
            _ => self,
        }
    }

    /// Like [`ScalarType::from_oid`], but fails with 0A000 for an OID that can be that of a type of PostgreSQL.
    pub fn resolve_oid(oid: u32) -> SqlResult<Option<Self>> {
        match Self::from_oid(oid) {
            None if is_postgres_type(oid) => Err(SqlError::unsupported(format_args!("the type with OID {oid}"))),
            scalar_type => Ok(scalar_type),
        }
    }

    /// Returns whether this is `text`, `character varying`, `character` or `name`.
    pub fn is_string(self) -> bool {
        matches!(self, Self::Text | Self::Varchar(_) | Self::Char(_) | Self::Name)
    }
}

/// Formats the type as PostgreSQL's `format_type` does.
impl fmt::Display for ScalarType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Self::RoundedTimestamp(precision) | Self::RoundedTimestampTz(precision) = self {
            return formatter.write_str(&self.get_descriptor().sql_name.replacen(' ', &format!("({precision}) "), 1));
        }
        formatter.write_str(self.get_descriptor().sql_name)?;
        match self {
            Self::Numeric(Some((precision, scale))) => write!(formatter, "({precision},{scale})"),
            Self::Varchar(Some(length)) | Self::Char(Some(length)) => {
                write!(formatter, "({length})")
            }
            Self::QualifiedInterval(qualifier) => qualifier.fmt(formatter),
            Self::Array(_) => formatter.write_str("[]"),
            _ => Ok(()),
        }
    }
}

/// A named, typed column of a relation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    /// The name.
    pub name: String,
    /// The type.
    pub scalar_type: ScalarType,
    /// Whether the column can hold NULL.
    pub nullable: bool,
}

impl Column {
    /// Creates a nullable column.
    pub fn new(name: impl Into<String>, scalar_type: ScalarType) -> Self {
        Self { name: name.into(), scalar_type, nullable: true }
    }
}

/// Returns whether `oid` is in `pg_type` of PostgreSQL 15, or in the range that its build and `initdb` assign.
#[rustfmt::skip]
fn is_postgres_type(oid: u32) -> bool {
    matches!(
        oid,
        16..=30 | 32 | 71 | 75 | 81 | 83 | 114 | 142..=143 | 194 | 199 | 210 | 269..=273 | 325 | 600..=604
        | 628..=629 | 650..=651 | 700..=701 | 705 | 718..=719 | 774..=775 | 790..=791 | 829 | 869 | 1000..=1003
        | 1005..=1022 | 1027..=1028 | 1033..=1034 | 1040..=1043 | 1082..=1083 | 1114..=1115 | 1182..=1187 | 1231
        | 1248 | 1263 | 1266 | 1270 | 1560..=1563 | 1700 | 1790 | 2201..=2211 | 2249 | 2275..=2281 | 2283 | 2287
        | 2776 | 2842..=2843 | 2949..=2951 | 2970 | 3115 | 3220..=3221 | 3310 | 3361 | 3402 | 3500 | 3614..=3615
        | 3642..=3645 | 3734..=3735 | 3769..=3770 | 3802 | 3807 | 3831 | 3838 | 3904..=3913 | 3926..=3927 | 4066
        | 4072..=4073 | 4089..=4090 | 4096..=4097 | 4191..=4192 | 4451 | 4532..=4538 | 4600..=4601 | 5017
        | 5038..=5039 | 5069 | 5077..=5080 | 6101 | 6150..=6153 | 6155 | 6157 | 10_000..16_384
    )
}
