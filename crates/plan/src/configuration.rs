//! The functions, rules and options that DataFusion plans with.

use std::sync::Arc;

use datafusion::common::config::ConfigNonZeroUsize;
use datafusion::execution::SessionStateBuilder;
use trefoil_dialect::Rule;
use trefoil_scan::barrier::BarrierKind;
use trefoil_scan::leaf::PushIntoLeaves;

use super::constant_keys::constant_keys;
use super::rounds::EqualRows;
use super::united::aggregate_of_union;
use super::{clock, identity, origin};

/// Makes a builder with DataFusion's default features into one of ours.
pub fn configure(
    mut builder: SessionStateBuilder,
    zone: &str,
    lanes: usize,
) -> SessionStateBuilder {
    let options = builder.config().get_or_insert_default().options_mut();
    options.execution.time_zone = Some(zone.into());
    options.execution.target_partitions = lanes;
    // Lanes that hand rows to another share its spill files. With two of them open, the reader can wait
    // for ever at the end of one while its batch is in the other. So each is closed after one batch.
    options.execution.max_spill_file_size_bytes =
        ConfigNonZeroUsize::try_new(1).expect("it is not zero");
    // These pass values between operators through shared memory, which stops at a node's edge.
    options.optimizer.enable_physical_uncorrelated_scalar_subquery = false;
    options.optimizer.enable_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;

    let mut builder = trefoil_dialect::install(builder, origin::is_time);
    let functions = identity::functions().chain(clock::functions(zone));
    builder.scalar_functions().get_or_insert_default().extend(functions);
    let rules = &mut builder.optimizer().get_or_insert_default().rules;
    rules.insert(0, Arc::new(Rule::bottom_up("constant_keys", constant_keys)));
    rules.push(Arc::new(Rule::bottom_up("aggregate_of_union", aggregate_of_union)));
    let rules = &mut builder.physical_optimizers().get_or_insert_default().rules;
    rules.insert(0, Arc::new(PushIntoLeaves));
    rules.insert(1, Arc::new(BarrierKind::Forget));
    rules.insert(2, Arc::new(EqualRows));
    rules.push(Arc::new(BarrierKind::Reserve));
    rules.push(Arc::new(BarrierKind::Once));
    builder
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use arrow::array::{ArrayRef, Int32Array, RecordBatch};
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::execution::disk_manager::DiskManagerBuilder;
    use datafusion::physical_plan::repartition::RepartitionExec;
    use datafusion::physical_plan::{Partitioning, collect};
    use trefoil_scan::memory::QueryMemory;
    use trefoil_scan::states::States;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 8)]
    async fn lanes_that_spill_to_one_another_do_not_hang() {
        let states = States::new(
            Arc::new(QueryMemory::new(64)),
            DiskManagerBuilder::default(),
            2,
            configure,
        )
        .unwrap();
        let task = states.in_zone("UTC").unwrap().task.clone();
        let numbers: ArrayRef = Arc::new(Int32Array::from_iter_values(0..8192));
        let batch = RecordBatch::try_from_iter([("n", numbers)]).unwrap();
        for _ in 0..10 {
            let lanes = vec![vec![batch.clone(); 10]; 8];
            let source = MemorySourceConfig::try_new_exec(&lanes, batch.schema(), None).unwrap();
            let plan = RepartitionExec::try_new(source, Partitioning::RoundRobinBatch(2)).unwrap();
            let rows = tokio::time::timeout(
                Duration::from_secs(120),
                collect(Arc::new(plan), task.clone()),
            );
            let batches = rows.await.expect("it hangs").unwrap();
            assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 80 * 8192);
        }
    }
}
