//! Applying, flushing, merging, copying and scanning, all at once.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use trefoil_store::Options;

use crate::model::{Model, open, stage};
use crate::random::{Random, every_type};

#[test]
fn replacements_survive_the_flushes_and_merges_that_run_beside_them() {
    let write: fn(&mut Random, &mut Model) = Random::write;
    for (layout, step) in [write, write, write, Random::write_or_delete].into_iter().enumerate() {
        let (table, mut random) = (every_type(), Random::new(layout as u64));
        let mut model = Model::new(&table);
        (0..400).for_each(|_| step(&mut random, &mut model));
        let options = Options {
            block_rows: 64,
            buffer_bytes: 4000,
            segment_bytes: 400_000,
            ..Options::default()
        };
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let replica = open(dirs[0].path(), &table, layout, &options).unwrap();
        let copy = open(dirs[1].path(), &table, layout + 1, &options).unwrap();

        let done = AtomicBool::new(false);
        let until_done = |step: &mut dyn FnMut()| {
            let _stop_the_rest = SetOnDrop(&done);
            while !done.load(Ordering::Relaxed) {
                step();
                thread::yield_now();
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| until_done(&mut || _ = replica.flush().unwrap()));
            scope.spawn(|| until_done(&mut || _ = replica.merge().unwrap()));
            scope.spawn(|| until_done(&mut || _ = copy.merge().unwrap()));
            scope.spawn(|| until_done(&mut || random.check(&model, &replica.view())));
            // A checkpoint is what a crash would leave, so the log must replay on top of any.
            scope.spawn(|| {
                until_done(&mut || {
                    let at = copy.install(stage(&replica.checkpoint().unwrap()).path()).unwrap();
                    model.apply(&copy, model.log.len().min(at.index.0 as usize + 20));
                    copy.view().audit().unwrap();
                    model.check_all(&copy.view());
                });
            });
            until_done(&mut || match replica.applied().index.0 as usize {
                applied if applied == model.log.len() => done.store(true, Ordering::Relaxed),
                _ if replica.is_full() => {}
                applied => model.apply(&replica, applied + 1),
            });
        });

        model.check_all(&replica.view());
        let audit = replica.view().audit().unwrap();
        drop(replica);
        for replica in [open(dirs[0].path(), &table, layout, &options).unwrap(), copy] {
            model.catch_up(&replica);
            assert_eq!(replica.view().audit().unwrap(), audit);
        }
    }
}

/// So that a thread that fails does not leave the others running for ever.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
