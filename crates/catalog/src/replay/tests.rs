//! Seeded logs of formats 15 and 17 give the states that they gave before the rules of format 18 existed.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use trefoil_model::{Edit, TableChanges, TableId, TimeRange};

use crate::aggregates::model::{BUCKETS, World, time_of};
use crate::example::{SECOND, create_table, open_window_of};
use crate::{Change, Original, Redefinition, RestoreStep, TrashItem, Upkeep};

/// Restores a live table from a backup that was taken just now.
fn restore_copy(world: &mut World, id: TableId, rng: &mut SmallRng) {
    let entry = world.catalog.tables[&id].clone();
    let raw = entry.table.continuous().and_then(|it| world.catalog.tables.get(&it.source?));
    let identity = raw.unwrap_or(&entry).identity();
    let fields = (identity, identity, None::<i64>, world.catalog.last_id);
    let original: Original = postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap();
    let request = rng.random();
    world.change(Change::DropTable(id));
    world.change(Change::Restore(request, RestoreStep::Begin(vec![entry.table.clone()])));
    let Some(copy) = world.catalog.tables_of_restore(request).next().map(|it| it.id) else {
        return;
    };
    entry.windows.keys().for_each(|first| world.change(open_window_of(copy, first / SECOND)));
    if world.catalog.format >= 17 {
        world.change(Change::Restore(
            request,
            RestoreStep::Trace(world.now.0, vec![Some(original)]),
        ));
    }
    let finish = RestoreStep::Finish { tables: 1, users: Vec::new(), decoys: None, by: None };
    world.change(Change::Restore(request, finish));
}

fn step(world: &mut World, rng: &mut SmallRng) {
    let (views, tables): (Vec<_>, Vec<_>) =
        world.catalog.tables.values().partition(|it| it.table.continuous().is_some());
    let (view, table) = (views.choose(rng).unwrap().id, tables.choose(rng).unwrap().id);
    let (either, time) =
        (*[view, table].choose(rng).unwrap(), time_of(rng.random_range(0..BUCKETS)));
    let name = |id| if id == view { "v" } else { "t" }.to_owned();
    let is_17 = world.catalog.format >= 17;
    let change = match rng.random_range(0..32) {
        0..6 => open_window_of(either, rng.random_range(0..6)),
        6..9 => Change::Upkeep(Upkeep::Reopen(table, time.into())),
        9..12 => Change::Upkeep(Upkeep::Begin(view, 1, TimeRange { first: 0, ..time })),
        12..15 => Change::Upkeep(Upkeep::Finish(view, 1)),
        15..18 => {
            let retention = Some(Some(Duration::from_secs(rng.random_range(4..14))));
            Change::AlterTable(either, TableChanges { retention, ..Default::default() })
        }
        18..21 => Change::Expire,
        21 => {
            let trash = world.catalog.trash();
            Change::Purge(
                trash.iter().filter(|_| rng.random_bool(0.3)).map(TrashItem::key).collect(),
            )
        }
        22 => Change::DropTable(either),
        23 => create_table("t", 1, None),
        24..27 => Change::RestoreTable { table: either, name: name(either) },
        27 => Change::RestoreWindows(either),
        28 => {
            let name = ["t", "old"].choose(rng).unwrap().to_string();
            Change::Redefine(vec![Redefinition::Edit(table, Edit::Move("public".into(), name))])
        }
        29 if is_17 => Change::Upkeep(Upkeep::Revive(view, world.now, time.into())),
        30 if is_17 => Change::Upkeep(Upkeep::KeepFinal(table, time.into())),
        31 if world.catalog.tables[&either].dropped.is_none() => {
            return restore_copy(world, either, rng);
        }
        _ if rng.random_bool(0.05) => Change::SetFormat { format: 17, nodes_version: 0 },
        _ => return,
    };
    world.change(change);
}

/// An aggregate's holdings, with the fields that they had when the digests were taken.
#[derive(serde::Serialize, serde::Deserialize)]
struct OldHoldings {
    grid: trefoil_model::Buckets,
    buckets: Vec<(i64, (OldBucket, trefoil_model::Stamp))>,
    raw: Vec<(i64, (OldRaw, trefoil_model::Stamp))>,
    changed: trefoil_model::Stamp,
    former: Vec<(trefoil_model::Stamp, OldHoldings)>,
    #[serde(skip_serializing)]
    groups: Vec<()>,
}

#[derive(serde::Serialize, serde::Deserialize)]
enum OldBucket {
    Open,
    Filling(u64),
    Held,
    Shelved,
    Outdated,
    Kept,
}

#[derive(serde::Serialize, serde::Deserialize)]
enum OldRaw {
    Kept,
    Absent,
    Gone,
    Aside(TableId),
}

fn as_then(holdings: &trefoil_model::Holdings) -> OldHoldings {
    let old: OldHoldings = postcard::from_bytes(&postcard::to_stdvec(holdings).unwrap()).unwrap();
    assert_eq!(old.groups, []);
    old
}

/// A digest of the state after every step of some histories that begin in a format.
fn digest(format: u8) -> u64 {
    let mut digest = 0_u64;
    for seed in 0..60 {
        let (mut world, rng) = (World::new(format), &mut SmallRng::seed_from_u64(seed));
        for _ in 0..200 {
            step(&mut world, rng);
            for entry in world.catalog.tables.values() {
                let aggregate = entry.table.continuous();
                let aggregate = aggregate
                    .map(|it| (as_then(&it.holdings), it.source, it.switched, it.is_following));
                let windows = (entry.live_times(), entry.trashed_times());
                let state =
                    (&entry.table.name, entry.dropped, windows, &entry.lineage.ties, aggregate);
                let fnv = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
                digest = postcard::to_stdvec(&state).unwrap().into_iter().fold(digest, fnv);
            }
        }
    }
    digest
}

#[test]
fn logs_of_earlier_formats_give_the_states_of_then() {
    assert_eq!([15, 17].map(digest), [7130842956813662809, 4066903184902143073]);
}
