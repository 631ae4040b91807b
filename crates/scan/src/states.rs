//! DataFusion's session states, built once for each time zone and shared by all queries.
//!
//! A state holds hundreds of functions, and building or even cloning one costs a good part of a
//! small query. So nothing that belongs to one query is kept in it: not its tables, nor its stamp.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use datafusion::common::config::ConfigOptions;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::logical_expr::planner::TypePlanner;
use parking_lot::RwLock;
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::failure::from_datafusion;

use crate::memory::{QueryMemory, fan_in};

const MAX_ZONES: usize = 64;

/// Gives a builder the planner's functions, rules and options, for a time zone and a number of lanes.
pub type Configure = fn(SessionStateBuilder, &str, usize) -> SessionStateBuilder;

/// All of a node's states, or a worker's. They share one memory pool and one place to spill.
pub struct States {
    /// The memory pool, and the place to spill.
    pub runtime: Arc<RuntimeEnv>,
    /// The threads that one query may keep busy.
    pub threads: usize,
    memory: Arc<QueryMemory>,
    configure: Configure,
    zones: RwLock<HashMap<String, Arc<ZoneStates>>>,
}

/// The states for one time zone.
pub struct ZoneStates {
    /// The zone.
    pub zone: Arc<str>,
    /// Plans for one thread.
    pub narrow: SessionState,
    /// Plans for all the threads that a query may have.
    pub wide: SessionState,
    /// Runs the plans of either.
    pub task: Arc<TaskContext>,
    /// The options of `narrow`, but for a single pass of the optimiser.
    pub one_pass: Arc<ConfigOptions>,
    /// What plans the names of types.
    pub type_planner: Option<Arc<dyn TypePlanner>>,
    /// The memory that all queries share.
    pub memory: Arc<QueryMemory>,
}

impl States {
    /// States whose queries share `memory`, and spill as `disk` allows.
    pub fn new(
        memory: Arc<QueryMemory>,
        disk: DiskManagerBuilder,
        threads: usize,
        configure: Configure,
    ) -> Result<Self> {
        let runtime = RuntimeEnvBuilder::new()
            .with_disk_manager_builder(disk)
            .with_max_spill_merge_fan_in(fan_in(memory.capacity, threads))
            .with_memory_pool(memory.clone())
            .build_arc()
            .map_err(from_datafusion)?;
        Ok(Self { runtime, threads: threads.max(1), memory, configure, zones: RwLock::default() })
    }

    /// The states for a time zone, which are built on first use.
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
        (self.configure)(builder.with_runtime_env(self.runtime.clone()), zone, lanes)
    }
}
