//! A group that has forked has saved writes on both sides, and only an operator may choose between them.

use trefoil_log::{FORCED_TERMS, Outline};
use trefoil_model::{Error, ErrorKind, LogIndex, NodeId, PartitionId, Result, Term};

use super::survey::Holdings;

/// Fails if a group has forked, unless the most advanced of these `logs` is known to have all that the others have
/// committed. A fork from before the group was last forced has been settled.
pub(super) fn check_one_is_left(group: PartitionId, logs: &[(NodeId, &Outline)]) -> Result<()> {
    let Some(&(best, longest)) = logs.iter().max_by_key(|(_, log)| end(log)) else { return Ok(()) };
    let current = || logs.iter().filter(|(_, log)| forcings(log) >= forcings(longest));
    let forks = Vec::from_iter(current().filter_map(|(_, log)| log.fork));
    // Within one term, their positions do not show that they differ.
    let is_left = |side: &NodeId| logs.iter().any(|(node, _)| node == side);
    let both = forks.iter().copied().find(|sides| sides.iter().all(is_left));
    let unproven =
        current().find(|(_, log)| !forks.is_empty() && !log.is_known_to_be_within(longest));
    both.or(unproven.map(|&(node, _)| [node, best])).map_or(Ok(()), |it| Err(refusal(group, it)))
}

/// The same for the catalog, among `all` the disks of one epoch. A node that does not vote has no log of it, and
/// its copy may have followed either side.
pub(super) fn check_one_catalog_is_left(all: &[&Holdings]) -> Result<()> {
    let logs = Vec::from_iter(all.iter().map(|it| (it.member.node, &it.catalog_log)));
    check_one_is_left(PartitionId::CATALOG, &logs)?;
    // This shows a fork of which no voter has heard.
    let Some(latest) = all.iter().max_by_key(|it| it.catalog.version) else { return Ok(()) };
    if let Some(other) = all.iter().find(|it| it.catalog.has_forked_from(&latest.catalog)) {
        return Err(refusal(PartitionId::CATALOG, [latest.member.node, other.member.node]));
    }
    let Some(best) = all.iter().max_by_key(|it| end(&it.catalog_log)) else { return Ok(()) };
    let is_current = |log: &Outline| forcings(log) >= forcings(&best.catalog_log);
    if !logs.iter().any(|(_, log)| log.fork.is_some() && is_current(log)) {
        return Ok(());
    }
    let head = best.tentative.as_ref().unwrap_or(&best.catalog);
    match all
        .iter()
        .find(|it| it.catalog.version > head.version || it.catalog.has_forked_from(head))
    {
        Some(other) => Err(refusal(PartitionId::CATALOG, [best.member.node, other.member.node])),
        None => Ok(()),
    }
}

fn end(log: &Outline) -> (Term, LogIndex) {
    (log.last().term, log.last().index)
}

fn forcings(log: &Outline) -> u64 {
    log.term.0 / FORCED_TERMS
}

fn refusal(group: PartitionId, mut nodes: [NodeId; 2]) -> Error {
    nodes.sort();
    let ([one, other], group) = (nodes, group.describe());
    ErrorKind::Unavailable
        .error(format!("{group} has forked, and nodes {one} and {other} may be on different sides"))
        .with_hint(
            "Stop the one whose writes are to be given up, and name it too in `trefoil recover --lost`. \
             Its disk is kept.",
        )
}

#[cfg(test)]
mod tests {
    use trefoil_model::LogPosition;

    use super::*;

    fn log(base: u64, ends: &[(u64, u64)], fork: Option<[u32; 2]>) -> Outline {
        let at = |&(index, term)| LogPosition { index: LogIndex(index), term: Term(term) };
        let (base, ends) = (at(&(base, base.min(1))), Vec::from_iter(ends.iter().map(at)));
        let LogPosition { index: committed, term } = ends[ends.len() - 1];
        Outline {
            term,
            base,
            committed,
            ends,
            fork: fork.map(|sides| sides.map(NodeId)),
            ..Outline::default()
        }
    }

    #[test]
    fn a_forked_group_carries_on_only_if_all_that_are_left_are_known_to_be_on_one_side() {
        let (here, gone) = (Some([1, 2]), Some([1, 3]));
        let (short, long) = (&[(5, 1)][..], &[(5, 1), (9, 2)][..]);
        for (case, first, second, may_go_on) in [
            ("no fork", log(0, &[(7, 1)], None), log(0, long, None), true),
            ("one side", log(0, short, gone), log(0, long, gone), true),
            ("both sides, in one term", log(0, short, here), log(0, short, None), false),
            ("another of the lost side", log(0, &[(7, 1)], gone), log(0, long, gone), false),
            ("too far behind to tell", log(0, short, gone), log(6, &[(9, 2)], gone), false),
            (
                "a copy from before it was settled",
                log(0, short, here),
                log(0, &[(9, FORCED_TERMS)], None),
                true,
            ),
        ] {
            let logs = [(NodeId(1), &first), (NodeId(2), &second)];
            assert_eq!(check_one_is_left(PartitionId(7), &logs).is_ok(), may_go_on, "{case}");
        }
    }
}
