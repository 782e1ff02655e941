//! Compiles a pattern to an automaton, and to the tree of its fragments by which a match is divided.
//!
//! A sequence has the greediness of its first piece that has one, and an alternation is greedy. Adjacent pieces
//! without capture groups or conflicting greediness form one node, so only their total length is optimized.

use tidemark_repr::SqlResult;

use super::nfa::{Fragment, Label, Nfa, StateId};
use super::syntax::{Ast, Greediness, Quantifier};

/// A subexpression.
pub(super) struct Node {
    pub fragment: Fragment,
    pub attributes: Attributes,
    pub kind: NodeKind,
}

pub(super) enum NodeKind {
    /// Its match is not divided further.
    Leaf,
    Capture {
        index: usize,
        body: Box<Node>,
    },
    Sequence(Vec<Node>),
    Alternation(Vec<Node>),
    /// Zero or more matches of `body`.
    Repetition {
        body: Box<Node>,
        /// For a bounded repetition, the state from which the others continue after each match.
        continuations: Vec<StateId>,
    },
}

#[derive(Clone, Copy, Default)]
pub(super) struct Attributes {
    greediness: Option<Greediness>,
    /// Whether it has both greedy and lazy parts.
    pub is_mixed: bool,
    pub has_captures: bool,
}

impl Attributes {
    fn new(greediness: Option<Greediness>) -> Self {
        Self { greediness, ..Self::default() }
    }

    /// Returns the attributes of both parts. The greediness of `self` has priority.
    fn combine_with(self, other: Self) -> Self {
        let has_conflict = self.greediness.zip(other.greediness).is_some_and(|(first, second)| first != second);
        Self {
            greediness: self.greediness.or(other.greediness),
            is_mixed: self.is_mixed || other.is_mixed || has_conflict,
            has_captures: self.has_captures || other.has_captures,
        }
    }

    fn needs_division(self) -> bool {
        self.is_mixed || self.has_captures
    }
}

impl Node {
    pub fn is_lazy(&self) -> bool {
        self.attributes.greediness == Some(Greediness::Lazy)
    }
}

impl Nfa {
    /// Compiles `ast` between two new states.
    pub fn compile_detached(&mut self, ast: &Ast) -> SqlResult<Node> {
        let fragment = Fragment { entry: self.add_state()?, exit: self.add_state()? };
        self.compile_ast(ast, fragment)
    }

    /// Connects the states of `fragment`. It adds no transition into the entry or out of the exit.
    fn compile_ast(&mut self, ast: &Ast, fragment: Fragment) -> SqlResult<Node> {
        let label = match ast {
            Ast::Class(class) => Label::Class(class.clone()),
            Ast::Assertion(assertion) => Label::Assertion(*assertion),
            &Ast::Lookaround { direction, is_negated, ref body } => {
                Label::Lookaround { direction, is_negated, body: self.compile_detached(body)?.fragment }
            }
            Ast::Sequence(pieces) if pieces.is_empty() => Label::Epsilon,
            Ast::Sequence(pieces) => return self.compile_sequence(pieces, fragment),
            Ast::Alternation(branches) => return self.compile_alternation(branches, fragment),
            Ast::Capture { index, body } => {
                let body = Box::new(self.compile_ast(body, fragment)?);
                let attributes = Attributes { has_captures: true, ..body.attributes };
                return Ok(Node { fragment, attributes, kind: NodeKind::Capture { index: *index, body } });
            }
        };
        self.add_transition(fragment.entry, fragment.exit, label);
        Ok(Node { fragment, attributes: Attributes::default(), kind: NodeKind::Leaf })
    }

    /// Compiles `ast` between two new states, which it connects to those of `outer`.
    fn compile_nested(&mut self, ast: &Ast, outer: Fragment) -> SqlResult<Node> {
        let node = self.compile_detached(ast)?;
        self.add_transition(outer.entry, node.fragment.entry, Label::Epsilon);
        self.add_transition(node.fragment.exit, outer.exit, Label::Epsilon);
        Ok(node)
    }

    fn compile_alternation(&mut self, branches: &[Ast], fragment: Fragment) -> SqlResult<Node> {
        let nodes =
            branches.iter().map(|branch| self.compile_nested(branch, fragment)).collect::<SqlResult<Vec<_>>>()?;
        let greedy = Attributes::new(Some(Greediness::Greedy));
        let attributes = nodes.iter().map(|node| node.attributes).fold(greedy, Attributes::combine_with);
        Ok(Node { fragment, attributes, kind: NodeKind::Alternation(nodes) })
    }

    fn compile_sequence(&mut self, pieces: &[(Ast, Quantifier)], fragment: Fragment) -> SqlResult<Node> {
        let (mut nodes, mut attributes) = (Vec::<Node>::new(), Attributes::default());
        let mut open_leaf: Option<Node> = None;
        let mut entry = fragment.entry;
        for (index, (atom, quantifier)) in pieces.iter().enumerate() {
            let is_last = index + 1 == pieces.len();
            let exit = if is_last { fragment.exit } else { self.add_state()? };
            let node = self.compile_piece(atom, *quantifier, Fragment { entry, exit })?;
            attributes = attributes.combine_with(node.attributes);
            let leaf_attributes =
                open_leaf.as_ref().map_or(node.attributes, |leaf| leaf.attributes.combine_with(node.attributes));
            if leaf_attributes.needs_division() {
                nodes.extend(open_leaf.take());
                nodes.push(node);
            } else {
                let fragment = Fragment { entry: open_leaf.map_or(entry, |leaf| leaf.fragment.entry), exit };
                open_leaf = Some(Node { fragment, attributes: leaf_attributes, kind: NodeKind::Leaf });
            }
            entry = exit;
        }
        nodes.extend(open_leaf);
        Ok(Node { fragment, attributes, kind: NodeKind::Sequence(nodes) })
    }

    fn compile_piece(&mut self, atom: &Ast, quantifier: Quantifier, fragment: Fragment) -> SqlResult<Node> {
        let Quantifier { min, max, greediness } = quantifier;
        if max == Some(0) {
            return self.compile_ast(&Ast::Sequence(Vec::new()), fragment);
        }
        if min == 0 {
            let body = Box::new(self.compile_detached(atom)?);
            let attributes = Attributes::new(greediness).combine_with(body.attributes);
            let continuations = self.compile_copies(atom, 0, max, fragment)?;
            return Ok(Node { fragment, attributes, kind: NodeKind::Repetition { body, continuations } });
        }
        // `x{m,n}` is `x{m-1,n-1}x`, and only the last `x` captures.
        let last_entry = if max == Some(1) { fragment.entry } else { self.add_state()? };
        let last = self.compile_ast(atom, Fragment { entry: last_entry, ..fragment })?;
        let attributes = Attributes::new(greediness).combine_with(last.attributes);
        if max == Some(1) {
            return Ok(Node { attributes, ..last });
        }
        let prefix = Fragment { exit: last_entry, ..fragment };
        self.compile_copies(atom, min - 1, max.map(|max| max - 1), prefix)?;
        let prefix =
            Node { fragment: prefix, attributes: Attributes::new(attributes.greediness), kind: NodeKind::Leaf };
        Ok(Node { fragment, attributes, kind: NodeKind::Sequence(vec![prefix, last]) })
    }

    /// Connects `fragment` by `min` to `max` copies of `atom`. Returns the state after each copy that is not in a loop.
    fn compile_copies(
        &mut self,
        atom: &Ast,
        min: u32,
        max: Option<u32>,
        fragment: Fragment,
    ) -> SqlResult<Vec<StateId>> {
        let (mut entry, mut continuations) = (fragment.entry, Vec::new());
        for copy_index in 0..max.unwrap_or(min) {
            if copy_index >= min {
                self.add_transition(entry, fragment.exit, Label::Epsilon);
            }
            let exit = self.add_state()?;
            self.compile_ast(atom, Fragment { entry, exit })?;
            continuations.push(exit);
            entry = exit;
        }
        if max.is_none() {
            let looped = self.compile_nested(atom, Fragment { entry, ..fragment })?.fragment;
            self.add_transition(looped.exit, looped.entry, Label::Epsilon);
        }
        self.add_transition(entry, fragment.exit, Label::Epsilon);
        Ok(continuations)
    }
}
