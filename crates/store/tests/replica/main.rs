//! A replica, tested through its public interface against a model that is too simple to be wrong.

mod aggregates;
mod changes;
mod concurrency;
mod corrections;
mod damage;
mod differences;
mod edges;
mod exports;
mod forgetting;
mod fuzz;
mod groupings;
mod histories;
mod kept_text;
mod layouts;
mod model;
mod pages;
mod parts;
mod random;
mod recounts;
mod rollups;
mod runs;
mod salvage;
mod skew;
mod strips;
mod tiles;
mod transactions;
