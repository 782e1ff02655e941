//! PostgreSQL's rules for selecting one of several signatures ("Type Conversion" in its manual).

use tidemark_repr::ScalarType;

use crate::cast::can_cast_implicitly;
use crate::resolve::find_common_type;

/// The declared type of a parameter or a result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Declared {
    Exact(ScalarType),
    /// Any type, independent of the other parameters.
    Any,
    /// Any type but an array, independent of the other parameters.
    NonArray,
    /// The common element type of the call.
    Element,
    /// An array of the common element type of the call.
    Array,
}

/// A declaration such as `concat_ws(text, any...) -> text`. A table function lists its columns
/// after the arrow, as in `-> key text, value jsonb`.
#[derive(Debug)]
pub(crate) struct Signature {
    pub name: &'static str,
    pub parameters: Vec<Declared>,
    /// Whether the last parameter repeats.
    is_variadic: bool,
    /// The name, which can be empty, and the type of each result.
    pub results: Vec<(&'static str, Declared)>,
}

/// The types of one call of a signature.
#[derive(Debug)]
pub(crate) struct Instance {
    pub argument_types: Vec<ScalarType>,
    pub result_types: Vec<ScalarType>,
}

/// Why no signature was selected.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mismatch {
    Undefined,
    Ambiguous,
}

impl Declared {
    fn parse(name: &str) -> Option<Self> {
        Some(match name {
            "any" => Self::Any,
            "anynonarray" => Self::NonArray,
            "anyelement" => Self::Element,
            "anyarray" => Self::Array,
            _ => Self::Exact(ScalarType::from_name(name)?),
        })
    }

    fn get_category(self) -> char {
        match self {
            Self::Exact(scalar_type) => scalar_type.get_category(),
            _ => 'P',
        }
    }

    fn is_preferred(self) -> bool {
        matches!(self, Self::Exact(scalar_type) if is_preferred(scalar_type))
    }
}

/// Returns `pg_type.typispreferred`.
pub fn is_preferred(scalar_type: ScalarType) -> bool {
    use ScalarType::*;
    matches!(scalar_type, Bool | Text | Float8 | Oid | TimestampTz | Interval)
}

impl Signature {
    /// Parses a declaration of the static function tables, all of which a test loads.
    pub fn parse(declaration: &'static str) -> Self {
        Self::try_parse(declaration).unwrap_or_else(|| panic!("malformed signature {declaration}"))
    }

    fn try_parse(declaration: &'static str) -> Option<Self> {
        let (name, rest) = declaration.split_once('(')?;
        let (parameters, results) = rest.split_once(") -> ")?;
        let names = parameters.trim_end_matches("...").split_terminator(", ");
        let parse_result = |result: &'static str| {
            let (column_name, type_name) = result.split_once(' ').unwrap_or(("", result));
            Some((column_name, Declared::parse(type_name)?))
        };
        Some(Self {
            name,
            parameters: names.map(Declared::parse).collect::<Option<_>>()?,
            is_variadic: parameters.ends_with("..."),
            results: results.split(", ").map(parse_result).collect::<Option<_>>()?,
        })
    }

    /// Returns whether an implementation needs the argument types, because it accepts several.
    pub fn is_polymorphic(&self) -> bool {
        self.parameters.iter().any(|parameter| !matches!(parameter, Declared::Exact(_)))
    }

    fn get_parameter(&self, index: usize) -> Declared {
        self.parameters[index.min(self.parameters.len() - 1)]
    }

    /// Returns the types of a call with `arguments`, if implicit casts make it possible.
    fn instantiate_types(&self, arguments: &[ScalarType]) -> Option<Instance> {
        let extra_count = arguments.len().checked_sub(self.parameters.len())?;
        if extra_count > 0 && !self.is_variadic {
            return None;
        }
        let mut elements = Vec::new();
        for (index, &argument) in arguments.iter().enumerate() {
            match self.get_parameter(index) {
                _ if argument == ScalarType::Unknown => {}
                Declared::Exact(target) if !can_cast_implicitly(argument, target) => return None,
                Declared::NonArray if argument.get_element_type().is_some() => return None,
                Declared::Element => elements.push(argument),
                Declared::Array => elements.push(argument.get_element_type()?),
                _ => {}
            }
        }
        let element = find_common_type("function", &elements).ok()?;
        let substitute = |declared: Declared, argument: ScalarType| match declared {
            Declared::Exact(scalar_type) => Some(scalar_type),
            Declared::Element => Some(element),
            Declared::Array if matches!(self.name, "array_to_json" | "array_to_string") => {
                element.get_printable_type().to_array().ok()
            }
            Declared::Array => element.to_array().ok(),
            _ if argument == ScalarType::Unknown => Some(ScalarType::Text),
            // These functions print their argument, and only the binder can look up the name of an object.
            Declared::Any | Declared::NonArray => Some(argument.get_printable_type()),
        };
        let results = self.results.iter().map(|(_, result)| substitute(*result, element));
        Some(Instance {
            argument_types: (arguments.iter().enumerate())
                .map(|(index, argument)| substitute(self.get_parameter(index), *argument))
                .collect::<Option<_>>()?,
            result_types: results.collect::<Option<_>>()?,
        })
    }

    fn count_matches(&self, arguments: &[ScalarType], is_match: impl Fn(Declared, ScalarType) -> bool) -> usize {
        (arguments.iter().enumerate())
            .filter(|(index, argument)| is_match(self.get_parameter(*index), **argument))
            .count()
    }
}

type Candidate<'a, T> = (&'a Signature, T, Instance);

fn retain_best<T>(candidates: &mut Vec<Candidate<'_, T>>, score: impl Fn(&Signature) -> usize) {
    let best_score = candidates.iter().map(|candidate| score(candidate.0)).max();
    candidates.retain(|candidate| Some(score(candidate.0)) == best_score);
}

/// Selects the overload for `arguments`, and returns its payload and types.
pub(crate) fn select_overload<'a, T>(
    overloads: impl IntoIterator<Item = (&'a Signature, T)>,
    arguments: &[ScalarType],
    is_operator: bool,
) -> Result<Candidate<'a, T>, Mismatch> {
    // Outside comparisons, `mz_now()` is a `bigint`.
    let normalize = |argument: &ScalarType| match argument {
        ScalarType::MzTimestamp => ScalarType::Int8,
        other => other.without_modifier(),
    };
    let arguments: Vec<ScalarType> = arguments.iter().map(normalize).collect();
    let mut candidates: Vec<Candidate<'a, T>> = (overloads.into_iter())
        .filter_map(|(signature, payload)| Some((signature, payload, signature.instantiate_types(&arguments)?)))
        .collect();
    let is_exact = |declared, argument| declared == Declared::Exact(argument);
    let assumed = assume_unknown_types(&arguments);
    if let (true, Some(assumed)) = (is_operator, &assumed) {
        retain_best(&mut candidates, |signature| {
            usize::from(signature.count_matches(assumed, is_exact) == assumed.len())
        });
    }
    retain_best(&mut candidates, |signature| signature.count_matches(&arguments, is_exact));
    retain_best(&mut candidates, |signature| {
        signature.count_matches(&arguments, |declared, argument| {
            is_exact(declared, argument)
                || declared.is_preferred() && declared.get_category() == argument.get_category()
        })
    });
    retain_by_unknown_categories(&mut candidates, &arguments);
    if let Some(assumed) = &assumed {
        retain_best(&mut candidates, |signature| usize::from(signature.instantiate_types(assumed).is_some()));
    }
    match candidates.pop() {
        None => Err(Mismatch::Undefined),
        Some(candidate) if candidates.is_empty() => Ok(candidate),
        Some(_) => Err(Mismatch::Ambiguous),
    }
}

/// Gives unknown arguments the type of the others, if those all have one type.
fn assume_unknown_types(arguments: &[ScalarType]) -> Option<Vec<ScalarType>> {
    let mut known = arguments.iter().filter(|argument| **argument != ScalarType::Unknown);
    let first = known.next()?;
    known.all(|argument| argument == first).then(|| vec![*first; arguments.len()])
}

/// Selects a category for each unknown argument, preferring strings, and keeps the candidates
/// that accept those categories.
fn retain_by_unknown_categories<T>(candidates: &mut Vec<Candidate<'_, T>>, arguments: &[ScalarType]) {
    let mut requirements = Vec::new();
    for index in (0..arguments.len()).filter(|index| arguments[*index] == ScalarType::Unknown) {
        let declared = || candidates.iter().map(|candidate| candidate.0.get_parameter(index));
        let categories: Vec<char> = declared().map(Declared::get_category).collect();
        let category = match categories.first() {
            _ if categories.contains(&'S') => 'S',
            Some(first) if categories.iter().all(|category| category == first) => *first,
            _ => return,
        };
        let has_preferred = declared().any(|entry| entry.get_category() == category && entry.is_preferred());
        requirements.push((index, category, has_preferred));
    }
    retain_best(candidates, |signature| {
        usize::from(requirements.iter().all(|&(index, category, has_preferred)| {
            let declared = signature.get_parameter(index);
            declared.get_category() == category && (declared.is_preferred() || !has_preferred)
        }))
    });
}
