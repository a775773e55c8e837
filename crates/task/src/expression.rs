//! Expressions in a task file. `exmex` parses and evaluates them; this module binds their names to columns.

use std::cmp::Ordering;
use std::sync::LazyLock;

use exmex::{BinOp, Express, FlatEx, FloatOpsFactory, MakeOperators, MatchLiteral, Operator};
use regex::{Captures, Regex};

use crate::formula::{Formula, FormulaOperators, Instruction};
use crate::polynomial::{Polynomial, PolynomialOperators};
use crate::schema::Slot;

/// The longest history that an expression may read: a week of one-minute steps. Live advice keeps it for each series.
const MAX_STEP_COUNT: usize = 10_080;
const MAX_EXPRESSION_BYTES: usize = 2_000;
/// The most instructions in a formula. Inlining the inputs of inputs can multiply its length.
const MAX_FORMULA_LENGTH: usize = 2_000;

/// A value that an expression reads.
#[derive(Clone, Copy, Debug)]
pub enum Term {
    /// The value `step_count` steps earlier; 0 is the row itself.
    Lag {
        slot: Slot,
        step_count: usize,
    },
    /// The mean of the last `step_count` rows, the row itself included.
    Mean {
        slot: Slot,
        step_count: usize,
    },
    Next {
        slot: Slot,
    },
    Clock(ClockPart),
}

impl Term {
    pub fn get_slot(&self) -> Option<Slot> {
        match *self {
            Self::Lag { slot, .. } | Self::Mean { slot, .. } | Self::Next { slot } => Some(slot),
            Self::Clock(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum ClockPart {
    HourOfDay,
    DayOfWeek,
    DayOfYear,
}

/// The names that an expression may use.
pub(crate) struct Scope<'a> {
    /// All columns, in evaluation order.
    pub columns: &'a [(&'a str, Slot)],
    /// How many of `columns` are evaluated before the expression.
    pub known_count: usize,
    /// The slot being defined.
    pub own_slot: Slot,
    pub step_seconds: f64,
}

#[derive(Clone, Debug)]
pub struct Expression {
    compiled: FlatEx<f64, Operators, Literal>,
    pub terms: Vec<Term>,
}

static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x)
        (?<number>(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[eE][-+]?[0-9]+)?)
        | (?<window>lag|mean|next) \s*\(\s* (?<column>\w+|\{[^}]*\}) \s* (?:,\s*(?<steps>[0-9]+)\s*)? \)
        | (?<function>\w+) \s*\(
        | (?<name>\w+|\{[^}]*\})
        | \*\* | \S";
    Regex::new(pattern).expect("the pattern is valid")
});

impl Expression {
    /// `value` must be finite.
    pub fn from_constant(value: f64) -> Self {
        Self { compiled: FlatEx::parse(&format!("{value:e}")).expect("a number is an expression"), terms: Vec::new() }
    }

    pub(crate) fn compile_text(text: &str, scope: &Scope) -> Result<Self, String> {
        if text.len() > MAX_EXPRESSION_BYTES {
            return Err(format!("it is longer than {MAX_EXPRESSION_BYTES} bytes; split it into [[inputs]]"));
        }
        const MALFORMED: &str = "it is not a valid expression; check its parentheses, operators and argument counts";
        let (mut rewritten, mut terms) = (String::new(), Vec::new());
        // For each open parenthesis, the two-argument function that it belongs to, and whether its comma has passed.
        let mut open_calls = Vec::new();
        // The numbers of open parentheses at which the current operand has a comparison.
        let mut comparison_depths: Vec<usize> = Vec::new();
        for token in TOKEN.captures_iter(text) {
            let starts_operand = rewritten.trim_end().chars().last().is_none_or(|last| "(+-*/<>=~".contains(last));
            match &token[0] {
                "<" | ">" | "=" if !starts_operand => {
                    // exmex would compare the first comparison's 0 or 1.
                    if comparison_depths.contains(&open_calls.len()) {
                        return Err("it chains comparisons; write a < b < c as (a < b) * (b < c)".into());
                    }
                    comparison_depths.push(open_calls.len());
                }
                "," | ")" => comparison_depths.retain(|&depth| depth < open_calls.len()),
                // exmex would accept `* a b`.
                "*" | "**" | "/" | "^" | "<" | ">" if starts_operand => return Err(MALFORMED.into()),
                _ => {}
            }
            let function = token.name("function").map(|function| function.as_str());
            let replacement = match (scope.bind_term(&token)?, &token[0]) {
                // exmex orders variables by name, so zero-padded indexes keep the order of `terms`.
                (Some(term), _) => {
                    terms.push(term);
                    format!("{{{:04}}}", terms.len())
                }
                (_, "pi") => "PI".into(),
                (_, "step_hours") => format!("{:e} ", scope.step_seconds / 3600.0),
                (_, "**") => "^".into(),
                // exmex reads -x^2 as (-x)^2, which would silently flip the sign of a quadratic cost.
                (_, "-") if starts_operand => "(-1)~".into(),
                // exmex cannot parse max(a, min(b, c)), so calls are given to it as ((a) max (b)).
                _ if matches!(function, Some("min" | "max" | "atan2")) => {
                    open_calls.push((function, false));
                    "((".into()
                }
                (_, text) if text.ends_with('(') => {
                    open_calls.push((None, false));
                    text.into()
                }
                (_, ",") => match open_calls.last_mut() {
                    Some((Some(function), has_comma @ false)) => {
                        *has_comma = true;
                        format!("){function}(")
                    }
                    _ => return Err(MALFORMED.into()),
                },
                (_, ")") => match open_calls.pop() {
                    Some((Some(_), true)) => "))".into(),
                    Some((None, _)) => ")".into(),
                    _ => return Err(MALFORMED.into()),
                },
                (_, text) if token.name("number").is_some() => format!("{text} "),
                (_, text) if "+-*/^<>=".contains(text) => text.into(),
                _ => return Err(MALFORMED.into()),
            };
            rewritten += &replacement;
        }
        let compiled = FlatEx::parse(&rewritten).map_err(|_| MALFORMED)?;
        Ok(Self { compiled, terms })
    }

    /// `terms` holds one formula for each of `self.terms`. Returns `None` if no formula can express this expression.
    pub fn build_formula(&self, terms: &[Formula]) -> Option<Formula> {
        let compiled = FlatEx::<Formula, FormulaOperators, Literal>::parse(self.compiled.unparse()).ok()?;
        let is_finite = |instruction: &_| !matches!(instruction, Instruction::Constant(value) if !value.is_finite());
        compiled
            .eval(terms)
            .ok()
            .filter(|formula| formula.0.len() <= MAX_FORMULA_LENGTH && formula.0.iter().all(is_finite))
    }

    /// `terms` holds the bounds of each of `self.terms`.
    pub(crate) fn compute_bounds(&self, terms: &[Polynomial]) -> Polynomial {
        let compiled = FlatEx::<Polynomial, PolynomialOperators, Literal>::parse(self.compiled.unparse());
        compiled.and_then(|compiled| compiled.eval(terms)).unwrap_or(Polynomial::SELECTIVE)
    }

    /// Returns the smallest coefficient if the expression is a polynomial of its terms.
    pub(crate) fn find_min_coefficient(&self) -> Option<f64> {
        self.compute_bounds(&vec![Polynomial::from_variable(1.0, -1.0, 1.0); self.terms.len()]).get_min_coefficient()
    }

    /// `values` holds one value for each of `self.terms`.
    pub fn compute_value(&self, values: &[f64]) -> f64 {
        self.compiled.eval(values).expect("there is one value for each term")
    }
}

impl Scope<'_> {
    /// Returns the term that `token` stands for, or `None` for a number, function, constant or operator.
    fn bind_term(&self, token: &Captures) -> Result<Option<Term>, String> {
        if let Some(window) = token.name("window") {
            let (name, step_count) = (&token["column"], token.name("steps").map(|steps| steps.as_str().parse()));
            return match (window.as_str(), step_count) {
                ("next", None) if self.own_slot == Slot::Reward => {
                    Ok(Some(Term::Next { slot: self.find_column(name)?.1 }))
                }
                ("next", _) => Err("next(name) takes one column and is only available to the reward".into()),
                ("lag", Some(Ok(step_count @ 1..=MAX_STEP_COUNT))) => match self.find_column(name)? {
                    (_, slot) if slot == self.own_slot => Err("it refers to its own past values".into()),
                    (_, slot) => Ok(Some(Term::Lag { slot, step_count })),
                },
                ("mean", Some(Ok(step_count @ 1..=MAX_STEP_COUNT))) => {
                    Ok(Some(Term::Mean { slot: self.find_earlier_column(name)?, step_count }))
                }
                (function, _) => Err(format!("{function}(name, steps) needs between 1 and {MAX_STEP_COUNT} steps")),
            };
        }
        if let Some(function) = token.name("function").map(|function| function.as_str()) {
            return match function {
                "lag" | "mean" | "next" => Err(format!("{function} takes a column name, not an expression")),
                _ if Operators::make().iter().any(|operator| operator.repr() == function) => Ok(None),
                _ => Err(format!("the function {function:?} is unknown")),
            };
        }
        let Some(name) = token.name("name").map(|name| name.as_str()) else { return Ok(None) };
        // An observation may be named after the clock part that defines it.
        match (name, self.find_earlier_column(name)) {
            (_, Ok(slot)) => Ok(Some(Term::Lag { slot, step_count: 0 })),
            ("pi" | "step_hours", _) => Ok(None),
            ("hour_of_day", _) => Ok(Some(Term::Clock(ClockPart::HourOfDay))),
            ("day_of_week", _) => Ok(Some(Term::Clock(ClockPart::DayOfWeek))),
            ("day_of_year", _) => Ok(Some(Term::Clock(ClockPart::DayOfYear))),
            (_, Err(message)) => Err(message),
        }
    }

    fn find_column(&self, name: &str) -> Result<(usize, Slot), String> {
        let name = name.trim_matches(['{', '}']);
        match self.columns.iter().position(|&(column_name, _)| column_name == name) {
            Some(index) => Ok((index, self.columns[index].1)),
            None => Err(format!("{name:?} is not an input, observation or action; declare it under [[inputs]]")),
        }
    }

    fn find_earlier_column(&self, name: &str) -> Result<Slot, String> {
        match self.find_column(name)? {
            (index, slot) if index < self.known_count => Ok(slot),
            _ => Err(format!(
                "{name:?} is not known yet in the same row (the order is inputs, observations, actions); \
                 move it up or use lag({name}, 1)"
            )),
        }
    }
}

/// An observation is stored in single precision, so its reading of 0.7 must still equal the literal 0.7.
fn compare_values(left: f64, right: f64) -> Option<Ordering> {
    let is_rounded =
        |stored: f64, exact: f64| stored == f64::from(exact as f32) && (exact as f32).to_string().parse() == Ok(exact);
    if left != right && (is_rounded(left, right) || is_rounded(right, left)) {
        Some(Ordering::Equal)
    } else {
        left.partial_cmp(&right)
    }
}

/// exmex's operators, plus comparisons that give 0 or 1, and a product `~` that binds between `/` and `^`.
#[derive(Clone, Debug)]
pub(crate) struct Operators;

impl MakeOperators<f64> for Operators {
    fn make<'a>() -> Vec<Operator<'a, f64>> {
        let create_binary =
            |symbol, prio, apply| Operator::make_bin(symbol, BinOp { apply, prio, is_commutative: false });
        let mut operators = vec![
            create_binary("<", 1, |left, right| f64::from(compare_values(left, right).is_some_and(Ordering::is_lt))),
            create_binary("<=", 1, |left, right| f64::from(compare_values(left, right).is_some_and(Ordering::is_le))),
            create_binary(">", 1, |left, right| f64::from(compare_values(left, right).is_some_and(Ordering::is_gt))),
            create_binary(">=", 1, |left, right| f64::from(compare_values(left, right).is_some_and(Ordering::is_ge))),
            create_binary("==", 1, |left, right| f64::from(compare_values(left, right).is_some_and(Ordering::is_eq))),
            create_binary("+", 2, |left, right| left + right),
            Operator::make_bin_unary(
                "-",
                BinOp { apply: |left, right| left - right, prio: 2, is_commutative: false },
                |value: f64| -value,
            ),
            create_binary("*", 3, |left, right| left * right),
            create_binary("/", 3, |left, right| left / right),
            create_binary("~", 4, |left, right| left * right),
            create_binary("^", 5, f64::powf),
        ];
        let is_named = |operator: &Operator<f64>| operator.repr().starts_with(char::is_alphabetic);
        operators.extend(FloatOpsFactory::make().into_iter().filter(is_named));
        operators
    }
}

/// Numbers with an optional exponent, which exmex's default literals lack.
#[derive(Clone, Debug)]
struct Literal;

impl MatchLiteral for Literal {
    fn is_literal(text: &str) -> Option<&str> {
        TOKEN.captures(text)?.name("number").filter(|number| number.start() == 0).map(|number| number.as_str())
    }
}
