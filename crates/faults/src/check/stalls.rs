//! How long clients went without success. Reported, never asserted: tests do not check speed.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use crate::history::{Event, Fault, Micros, Role, SECOND, seconds};

pub struct Stall {
    /// The name of the fault, if it is of one.
    fault: Option<String>,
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
        Stall { fault: None, during, writes: longest(Role::Writer), reads: longest(Role::Watcher) }
    };
    let of_fault = |Fault { name, nodes: hit, start, end, .. }: &Fault| {
        let during = format!("{name} {hit:?} from {} to {}", seconds(*start), seconds(*end));
        let spared = |gap: &Gap| hit.len() == nodes || !hit.contains(&gap.node);
        let overlaps = |gap: &Gap| spared(gap) && gap.from < *end && gap.to > *start;
        Stall { fault: Some(name.clone()), ..stall(during, *start, &overlaps) }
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

/// The spread of the stalls of each fault that came several times.
pub struct Spread<'a>(pub &'a [Stall]);

impl fmt::Display for Spread<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut by_fault = BTreeMap::<&str, Vec<&Stall>>::new();
        for stall in self.0 {
            if let Some(fault) = &stall.fault {
                by_fault.entry(fault).or_default().push(stall);
            }
        }
        by_fault.retain(|_, stalls| stalls.len() > 1);
        if !by_fault.is_empty() {
            writeln!(f, "\n       seconds for writes    and fresh reads")?;
            writeln!(f, "times  least median most  least median most")?;
        }
        for (fault, stalls) in by_fault {
            write!(f, "{:>5}", stalls.len())?;
            for of in [|stall: &&Stall| stall.writes, |stall: &&Stall| stall.reads] {
                let mut times: Vec<_> = stalls.iter().map(of).collect();
                times.sort_unstable();
                let [least, median, most] = [0, times.len() / 2, times.len() - 1]
                    .map(|at| times[at] as f64 / SECOND as f64);
                write!(f, "{least:>7.2}{median:>6.2}{most:>6.2}")?;
            }
            writeln!(f, "  {fault}")?;
        }
        Ok(())
    }
}
