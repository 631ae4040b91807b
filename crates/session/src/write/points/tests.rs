//! Whole requests, against a cluster whose calls fail on request.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use serde::de::value::{Error as NoVariant, U32Deserializer};

use super::fake::{Fake, Fault};
use super::*;

async fn send(mut session: Session, lines: &str) -> Result<Refusals, Unsaved> {
    session.write_points(Points::Lines(lines.as_bytes()), Precision::Seconds, &["b"], None).await
}

fn refused_lines(refusals: &Refusals) -> Vec<usize> {
    refusals.lines.iter().map(|it| it.0).collect()
}

/// Lines 3 and 4 need a column and a table, line 6 is bad, and the last finds no room. Three have no time.
const REQUEST: &str = "old,k=a v=1 60\nother,k=a v=1\nold,k=a,t=x v=2\nnew v=1 60\nold,k=a v=3\nold,k=a v=x\nother,k=z v=1 60";

#[tokio::test(flavor = "multi_thread")]
async fn no_failure_at_any_step_loses_a_good_point_or_has_it_saved_twice() {
    use ErrorKind::*;
    let (fake, connect) = Fake::start();
    let kinds =
        (0..).map_while(|at| ErrorKind::deserialize(U32Deserializer::<NoVariant>::new(at)).ok());
    let mut steps = BTreeSet::new();
    for kind in kinds {
        for after in 0.. {
            fake.reset();
            send(connect(), "old,k=a v=0 1\nother,k=a v=0 1\nother,k=b v=0 1").await.unwrap();
            fake.0.lock().fault = Some(Fault { after, kind });
            fake.0.lock().most_series = Some(2);
            let refusals = match send(connect(), REQUEST).await {
                Err(Unsaved::Failed(_)) => send(connect(), REQUEST).await.unwrap(),
                outcome => outcome.unwrap(),
            };
            let state = fake.0.lock();
            let case = format!("{kind:?} after {after} calls, in {:?}: {refusals:?}", state.failed);
            // These say that a change is forbidden or impossible, or that a row is too large, and then name its lines.
            let is_final = matches!(
                kind,
                Forbidden
                    | Unsupported
                    | TooLarge
                    | WrongObjectType
                    | InvalidTableDefinition
                    | UndefinedSchema
                    | TimeOutOfRange
            );
            let refused = refused_lines(&refusals);
            if !is_final {
                assert_eq!(refused, [6, 7], "{case}");
            } else if kind != TooLarge {
                assert!(refused.iter().all(|it| [3, 4, 6, 7].contains(it)), "{case}");
            }
            assert_eq!(
                (state.keys.len() - 3, refusals.saved),
                (7 - refused.len(), 7 - refused.len()),
                "{case}"
            );
            let Some(step) = state.failed else { break };
            steps.insert(step);
        }
    }
    assert_eq!(Vec::from_iter(steps), ["change", "find_series", "snapshot", "write"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_lines_without_a_time_are_new_points_once_they_have_been_confirmed() {
    let (fake, connect) = Fake::start();
    send(connect(), "m v=1").await.unwrap();
    fake.0.lock().fault = Some(Fault { after: 1, kind: ErrorKind::OutcomeUnknown });
    let mut outcomes = Vec::new();
    for _ in 0..3 {
        outcomes.push((send(connect(), "m v=1").await.is_ok(), fake.0.lock().keys.len()));
    }
    assert_eq!(outcomes, [(false, 2), (true, 2), (true, 3)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_saves_and_makes_what_its_lines_would_one_by_one() {
    let ((fake, connect), random) = (Fake::start(), &mut StdRng::seed_from_u64(1));
    let long = format!(",c={}", "x".repeat(5000));
    let tags = ["", "", ",a=1", ",a=x", ",b=2", ",v=3", ",v=x", ",a=1,a=2", ",time=1", &long];
    let fields =
        ["v=1", "v=1", "v=t", "w=\"x\"", "w=2", "a=5", "a=t", "x=1,x=2", "y=1e999", "z=1,v=\"x\""];
    for _ in 0..150 {
        let mut line = |at: i64| {
            let [table, tags, field] =
                [&["m", "m", "n"][..], &tags, &fields].map(|it| *it.choose(random).unwrap());
            format!("{table}{tags} {field} {}", [at, at, at, 1 << 40].choose(random).unwrap())
        };
        let lines = Vec::from_iter((0..8).map(&mut line));
        let mut outcomes = Vec::new();
        for size in [1, lines.len()] {
            fake.reset();
            let mut refused = Vec::new();
            for (at, some) in lines.chunks(size).enumerate() {
                let refusals = send(connect(), &some.join("\n")).await.unwrap();
                refused.extend(refused_lines(&refusals).into_iter().map(|it| at + it));
            }
            let state = fake.0.lock();
            outcomes.push((refused, state.columns(), state.keys.clone()));
        }
        assert_eq!(outcomes[0], outcomes[1], "{}", lines.join("\n").replace(&long, ",c=..."));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn known_series_are_saved_beside_as_many_new_ones_as_fit() {
    let (fake, connect) = Fake::start();
    let line = |series: i64| format!("m,k={series} v=1 60\n");
    for room in [0, 1, 13, 39] {
        fake.reset();
        send(connect(), &String::from_iter((0..20).map(|it| line(3 * it)))).await.unwrap();
        fake.0.lock().most_series = Some(20 + room);
        let refusals = send(connect(), &String::from_iter((0..60).map(line))).await.unwrap();
        let new = (1..=60).filter(|line| line % 3 != 1);
        assert_eq!(refused_lines(&refusals), Vec::from_iter(new.skip(room)));
        assert_eq!((refusals.saved, fake.0.lock().keys.len()), (20 + room, 20 + room));
    }
}
