//! How long clients went without success. Reported, never asserted: tests do not check speed.

use std::collections::HashMap;
use std::fmt;

use crate::history::{Event, Fault, Micros, Role, seconds};

pub struct Stall {
    during: String,
    writes: Micros,
    reads: Micros,
}

/// The time between two successes of one client.
struct Gap {
    role: Role,
    node: usize,
    from: Micros,
    to: Micros,
}

pub fn faults(history: &[Event]) -> impl Iterator<Item = &Fault> {
    history
        .iter()
        .filter_map(|event| if let Event::Fault(fault) = event { Some(fault) } else { None })
}

/// For each fault, the longest gap that overlaps it, counted from its start, on the nodes that it
/// spared if there are any. Then the longest of the whole run, on any node.
pub fn measure(history: &[Event]) -> Vec<Stall> {
    let (mut last, mut gaps, mut nodes) = (HashMap::new(), Vec::new(), 0);
    for event in history {
        let call = match event {
            Event::Write(write) if write.call.role == Role::Writer => &write.call,
            Event::Read(read) if read.call.role == Role::Watcher => &read.call,
            _ => continue,
        };
        nodes = call.node.max(nodes);
        if call.failure.is_none()
            && let Some(from) = last.insert(call.client, call.end)
        {
            gaps.push(Gap { role: call.role, node: call.node, from, to: call.end });
        }
    }
    let stall = |during: String, since: Micros, counts: &dyn Fn(&Gap) -> bool| {
        let longest = |role| {
            let gaps = gaps.iter().filter(|gap| gap.role == role && counts(gap));
            gaps.map(|gap| gap.to.saturating_sub(gap.from.max(since))).max().unwrap_or(0)
        };
        Stall { during, writes: longest(Role::Writer), reads: longest(Role::Watcher) }
    };
    let of_fault = |Fault { name, nodes: hit, start, end, .. }: &Fault| {
        let during = format!("{name} {hit:?} from {} to {}", seconds(*start), seconds(*end));
        let spared = |gap: &Gap| hit.len() == nodes || !hit.contains(&gap.node);
        stall(during, *start, &|gap| spared(gap) && gap.from < *end && gap.to > *start)
    };
    faults(history)
        .map(of_fault)
        .chain([stall("any node, whole run".into(), 0, &|_| true)])
        .collect()
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>10} {:>12}  {}", seconds(self.writes), seconds(self.reads), self.during)
    }
}
