//! One value of an answer, as it came.

use crate::clock::{self, Micros};
use crate::data::Fleet;

/// In an answer that came as text, every value is `Text`.
#[derive(Clone, Copy, Debug)]
pub enum Cell<'a> {
    Null,
    Text(&'a str),
    Integer(i64),
    Float(f64),
    Time(Micros),
}

impl<'a> Cell<'a> {
    pub fn text(self) -> Option<&'a str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    pub fn count(self) -> Option<u64> {
        match self {
            Self::Text(text) => text.parse().ok(),
            Self::Integer(integer) => integer.try_into().ok(),
            _ => None,
        }
    }

    pub fn float(self) -> Option<f64> {
        match self {
            Self::Text(text) => text.parse().ok(),
            Self::Float(float) => Some(float),
            _ => None,
        }
    }

    pub fn time(self) -> Option<Micros> {
        match self {
            Self::Text(text) => clock::parse(text),
            Self::Time(time) => Some(time),
            _ => None,
        }
    }

    pub fn site(self, fleet: &Fleet) -> Option<u64> {
        self.among(&fleet.sites, |site| &site.name)
    }

    pub fn turbine(self, fleet: &Fleet) -> Option<u64> {
        self.among(&fleet.turbines, |turbine| &turbine.name)
    }

    pub fn sensor(self, fleet: &Fleet) -> Option<u64> {
        self.among(&fleet.sensors, |sensor| &sensor.name)
    }

    fn among<T>(self, sorted: &[T], name: impl Fn(&T) -> &str) -> Option<u64> {
        let text = self.text()?;
        sorted.binary_search_by(|item| name(item).cmp(text)).ok().map(|index| index as u64)
    }
}
