//! The threads on which the applier's lanes run, beside the node's own.

use farline_protocol::node::ThreadPool;
use rayon_core::ThreadPoolBuilder;

#[derive(Debug)]
pub struct Threads(rayon_core::ThreadPool);

impl Threads {
    /// A pool of `lanes`, the caller of [`ThreadPool::run`] included.
    pub fn start(lanes: usize) -> anyhow::Result<Threads> {
        let builder = ThreadPoolBuilder::new()
            .num_threads(lanes.max(2) - 1)
            .thread_name(|index| format!("applier-{index}"));
        Ok(Threads(builder.build()?))
    }
}

impl ThreadPool for Threads {
    fn run(&self, tasks: &mut dyn Iterator<Item = Box<dyn FnOnce() + Send + '_>>) {
        let own = tasks.next();
        self.0.in_place_scope(|scope| {
            tasks.for_each(|task| scope.spawn(|_| task()));
            if let Some(task) = own {
                task();
            }
        });
    }
}
