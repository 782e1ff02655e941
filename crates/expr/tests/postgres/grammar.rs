//! Argument values: fixed samples, and seeded expansions of a small grammar.
//!
//! A rule has a name and alternatives that are separated by `;`. In an alternative, `«name»` stands
//! for one expansion of another rule, and `«name*»` for up to four. The name of a rule is a type, the
//! role of an argument, or a part of other rules.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::{number_values, text_values};

pub type Rules = &'static [(&'static str, &'static str)];

fn list_alternatives(tables: [Rules; 2], name: &str) -> Vec<&'static str> {
    tables.into_iter().flatten().filter(|rule| rule.0 == name).flat_map(|rule| rule.1.split(';')).collect()
}

/// Returns the fixed values of the type or role `name`.
pub fn list_samples(name: &str) -> Vec<&'static str> {
    list_alternatives([number_values::SAMPLES, text_values::SAMPLES], name)
}

/// Returns an expansion of the rule `name`, or one of its samples.
pub fn generate_value(name: &str, random: &mut StdRng) -> String {
    let (samples, alternatives) =
        (list_samples(name), list_alternatives([number_values::GRAMMAR, text_values::GRAMMAR], name));
    // Samples are mixed in so that the extremes of one argument meet generated values of the others.
    let uses_sample = alternatives.is_empty() || !samples.is_empty() && random.random_ratio(1, 4);
    let choices = if uses_sample { samples } else { alternatives };
    let mut parts = choices.choose(random).unwrap_or_else(|| panic!("no rule is named {name}")).split('«');
    let mut value = parts.next().unwrap().to_owned();
    for (reference, literal) in parts.map(|part| part.split_once('»').unwrap()) {
        let repeat_count = if reference.ends_with('*') { random.random_range(0..=4) } else { 1 };
        value.extend((0..repeat_count).map(|_| generate_value(reference.trim_end_matches('*'), random)));
        value += literal;
    }
    value
}
