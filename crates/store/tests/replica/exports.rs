//! An export has exactly the rows of its stamp, whatever came after, and any replica can begin from it.

use rand::Rng;
use trefoil_model::{Filter, Stamp};
use trefoil_store::exported_files;

use crate::model::{Model, open, position, scan};
use crate::random::Random;

#[test]
fn a_replica_that_installs_an_export_has_the_rows_and_the_digest_of_its_stamp() {
    for seed in 0..8 {
        let (mut random, dir) = (Random::new(seed), tempfile::tempdir().unwrap());
        let (table, options) = (random.table(), random.options());
        let [source, target] = [("source", 0), ("target", 1)]
            .map(|(name, layout)| open(&dir.path().join(name), &table, layout, &options).unwrap());
        let mut model = Model::new(&table);
        let work = |model: &mut Model, random: &mut Random, writes| {
            for _ in 0..writes {
                random.write_or_delete(model);
                model.catch_up(&source);
                match random.rng.random_range(0..8) {
                    0 | 1 => drop(source.flush().unwrap()),
                    2 => while source.merge().unwrap() {},
                    _ => {}
                }
            }
        };
        work(&mut model, &mut random, 30);
        let (stamp, digest) = (model.stamp(), source.view().digest());
        work(&mut model, &mut random, seed % 6);

        let (view, export) = (source.view(), dir.path().join("export"));
        let content = view.content_at(stamp).unwrap();
        assert_eq!(content.digest, digest, "seed {seed}");
        source.export(&view, (stamp, table.clone()), content, &export).unwrap();
        drop(view);
        work(&mut model, &mut random, 10);
        exported_files(&export).unwrap().iter().for_each(|file| file.check(&export).unwrap());

        // The other cluster's stamps may be ahead of the first one's, or behind them.
        let installed = Stamp(stamp.0 + [1, -1_000_000_000_000][seed as usize % 2]);
        target.install_export(&export, content, position(3), installed).unwrap();
        let columns = Vec::from_iter(0..table.columns.len());
        for _ in 0..2 {
            let found = scan(&table, &target.view(), installed, &Filter::default(), &columns);
            assert!(
                found.unwrap() == model.expected(stamp, &Filter::default(), &columns),
                "{seed}"
            );
            assert_eq!(target.view().audit().unwrap().digest, digest, "seed {seed}");
            while target.merge().unwrap() {}
        }
    }
}
