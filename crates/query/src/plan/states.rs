//! DataFusion's session states, built once for each time zone and shared by all queries.
//!
//! A state holds hundreds of functions, and building or even cloning one costs a good part of a
//! small query. So nothing that belongs to one query is kept in it: not its tables, nor its stamp.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use datafusion::common::config::{ConfigNonZeroUsize, ConfigOptions};
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::logical_expr::planner::TypePlanner;
use parking_lot::RwLock;
use trefoil_model::{ErrorKind, Result};

use super::relay::Duty;
use super::rounds::EqualRows;
use super::{clock, identity};
use crate::dialect;
use crate::failure::from_datafusion;
use crate::leaf::PushIntoLeaves;
use crate::memory::{QueryMemory, fan_in};

const MAX_ZONES: usize = 64;

/// All of a node's states, or a worker's. They share one memory pool and one place to spill.
pub(crate) struct States {
    pub runtime: Arc<RuntimeEnv>,
    pub threads: usize,
    memory: Arc<QueryMemory>,
    zones: RwLock<HashMap<String, Arc<ZoneStates>>>,
}

/// The states for one time zone.
pub(crate) struct ZoneStates {
    pub zone: Arc<str>,
    /// Plans for one thread.
    pub narrow: SessionState,
    /// Plans for all the threads that a query may have.
    pub wide: SessionState,
    /// Runs the plans of either.
    pub task: Arc<TaskContext>,
    /// The options of `narrow`, but for a single pass of the optimiser.
    pub one_pass: Arc<ConfigOptions>,
    pub type_planner: Option<Arc<dyn TypePlanner>>,
    pub memory: Arc<QueryMemory>,
}

impl States {
    /// States whose queries share `memory`, and spill as `disk` allows.
    pub fn new(memory: Arc<QueryMemory>, disk: DiskManagerBuilder, threads: usize) -> Result<Self> {
        let runtime = RuntimeEnvBuilder::new()
            .with_disk_manager_builder(disk)
            .with_max_spill_merge_fan_in(fan_in(memory.capacity, threads))
            .with_memory_pool(memory.clone())
            .build_arc()
            .map_err(from_datafusion)?;
        Ok(Self { runtime, threads: threads.max(1), memory, zones: RwLock::default() })
    }

    pub fn in_zone(&self, zone: &str) -> Result<Arc<ZoneStates>> {
        if let Some(states) = self.zones.read().get(zone) {
            return Ok(states.clone());
        }
        if zone.parse::<Tz>().is_err() {
            return Err(ErrorKind::InvalidParameter.error(format!("unknown time zone \"{zone}\"")));
        }
        let mut narrow = self.builder(zone, 1);
        let type_planner = narrow.type_planner().clone();
        let narrow = narrow.build();
        let wide = self.builder(zone, self.threads).build();
        let task = narrow.task_ctx();
        let mut one_pass = narrow.config_options().clone();
        Arc::make_mut(&mut one_pass).optimizer.max_passes = 1;
        let states = Arc::new(ZoneStates {
            zone: zone.into(),
            narrow,
            wide,
            task,
            one_pass,
            type_planner,
            memory: self.memory.clone(),
        });

        let mut zones = self.zones.write();
        if zones.len() >= MAX_ZONES {
            zones.clear();
        }
        zones.insert(zone.into(), states.clone());
        Ok(states)
    }

    /// A new state, whose plans run in `lanes` parallel streams.
    pub fn builder(&self, zone: &str, lanes: usize) -> SessionStateBuilder {
        let builder = SessionStateBuilder::new().with_default_features();
        configure(builder.with_runtime_env(self.runtime.clone()), zone, lanes)
    }
}

/// Makes a builder with DataFusion's default features into one of ours.
pub(crate) fn configure(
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

    let mut builder = dialect::install(builder);
    let functions = identity::functions().chain(clock::functions(zone));
    builder.scalar_functions().get_or_insert_default().extend(functions);
    let rules = &mut builder.physical_optimizers().get_or_insert_default().rules;
    rules.insert(0, Arc::new(PushIntoLeaves));
    rules.insert(1, Arc::new(Duty::Forget));
    rules.insert(2, Arc::new(EqualRows));
    rules.push(Arc::new(Duty::Reserve));
    rules.push(Arc::new(Duty::Once));
    builder
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use arrow::array::{ArrayRef, Int32Array, RecordBatch};
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::physical_plan::repartition::RepartitionExec;
    use datafusion::physical_plan::{Partitioning, collect};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 8)]
    async fn lanes_that_spill_to_one_another_do_not_hang() {
        let states =
            States::new(Arc::new(QueryMemory::new(64)), DiskManagerBuilder::default(), 2).unwrap();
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
