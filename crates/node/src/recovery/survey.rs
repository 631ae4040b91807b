//! Taking stock of what a suspended node holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Applicant, Basis, Catalog, SurvivingWrites};
use trefoil_log::{Log, Outline};
use trefoil_model::{KnownColumns, LogIndex, MemberId, PartitionId, Result, Stamp, Term};

use super::Parts;
use super::plan::Plan;
use crate::catalog::voter::State;
use crate::membership::suspension::{PLAN, Suspension};
use crate::replica::holding::{Fitness, Stored, needs_files};
use crate::runtime::threads::blocking;

/// All that a node could contribute to a recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Holdings {
    pub member: MemberId,
    pub applicant: Applicant,
    pub ticket: u64,
    /// Whether an operator has trusted it, and for what.
    pub basis: Basis,
    /// Those of the plan that began its epoch.
    pub earlier_tickets: BTreeSet<u64>,
    /// The latest catalog that it knows to have been committed.
    pub catalog: Arc<Catalog>,
    /// A later one, if the end of its log has a change that may have been committed too.
    pub tentative: Option<Arc<Catalog>>,
    /// Its term in the catalog's group.
    pub catalog_term: Term,
    /// Its log there, if it has one.
    pub catalog_log: Outline,
    /// The highest stamp that it knows may have been issued.
    pub ceiling: Stamp,
    /// What its wall clock says.
    pub clock: i64,
    pub replicas: BTreeMap<PartitionId, Holding>,
}

/// What a node holds of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Holding {
    pub log: Outline,
    pub fitness: Fitness,
    /// How far its store will have got after a restart, even without a leader.
    pub reaches: LogIndex,
    /// If its store is not whole: how far another must have got, for this log to supply all the rest.
    pub rests_on: LogIndex,
    /// The value columns that its store and its log have, some perhaps without names.
    pub columns: KnownColumns,
    /// The writes and the staged parts that they have.
    pub writes: SurvivingWrites,
}

pub(super) async fn take(parts: &Parts, suspension: Suspension) -> Result<Holdings> {
    let Suspension { ticket, basis, .. } = suspension;
    let Parts { log, client, voter, local, .. } = parts;
    log.suspend().await?;
    let stores = local.stores().await?;
    // Starting a replica may have brought its log in line with its store.
    log.suspend().await?;

    let (state, copy) = (voter.state.borrow().clone(), client.copy.get());
    let mut holdings = Holdings {
        member: parts.discovery.peers.me,
        applicant: parts.applicant.clone(),
        ticket,
        basis,
        earlier_tickets: BTreeSet::new(),
        ceiling: copy.changed,
        catalog: copy,
        tentative: None,
        catalog_term: Term::default(),
        catalog_log: Outline::default(),
        clock: voter.times().0,
        replicas: BTreeMap::new(),
    };
    let (log, disk) = (log.clone(), parts.disk.clone());
    blocking(move || {
        // A plan that cannot be read cannot be fetched either.
        let plan = disk.load::<Plan>(PLAN).ok().flatten();
        let plan = plan.filter(|it| it.catalog.epoch == holdings.catalog.epoch);
        holdings.earlier_tickets.extend(plan.into_iter().flat_map(|it| it.tickets));
        holdings.add_catalog(&log, state)?;
        stores.into_iter().try_for_each(|(id, store)| holdings.add_replica(&log, id, store))?;
        Ok(holdings)
    })
    .await
}

impl Holdings {
    /// Applies the rest of the catalog's log to a voter's `state`.
    fn add_catalog(&mut self, log: &Log, mut state: State) -> Result<()> {
        let outline = log.outline(PartitionId::CATALOG)?.unwrap_or_default();
        self.catalog_term = outline.term.max(state.applied.term);
        if outline.at(state.applied.index) == Some(state.applied) {
            for index in (state.applied.index.0 + 1..=outline.last().index.0).map(LogIndex) {
                state.apply(&log.saved_entry(PartitionId::CATALOG, index)?)?;
                if state.catalog.version <= self.catalog.version {
                    continue;
                }
                match index <= outline.committed {
                    true => self.catalog = state.catalog.clone(),
                    false => self.tentative = Some(state.catalog.clone()),
                }
            }
        }
        self.ceiling = self.ceiling.max(state.ceiling);
        self.catalog_log = outline;
        Ok(())
    }

    fn add_replica(&mut self, log: &Log, id: PartitionId, mut store: Stored) -> Result<()> {
        let Some(mut outline) = log.outline(id)? else { return Ok(()) };
        let last = outline.last().index;
        let reaches = outline.committed.max(store.flushed);
        let applied = store.committed.unwrap_or(last).max(store.reach.position.index);
        outline.committed = outline.committed.max(applied);
        for index in (store.meet_log(outline.base.index).0..=last.0).map(LogIndex) {
            store.foresee(&log.saved_entry(id, index)?);
        }
        let writes = store.writes();
        let Stored { reach, fitness, .. } = store;
        let mut rests_on = outline.base.index;
        if fitness != Fitness::Whole {
            for index in (rests_on.0 + 1..=last.0).map(LogIndex) {
                if needs_files(&log.saved_entry(id, index)?) {
                    rests_on = index;
                    break;
                }
            }
        }
        self.ceiling = self.ceiling.max(reach.last_write.unwrap_or_default());
        let holding =
            Holding { log: outline, fitness, reaches, rests_on, columns: reach.columns, writes };
        self.replicas.insert(id, holding);
        Ok(())
    }
}
