//! The threads on which the applier's lanes run, beside the node's own.

use farline_protocol::node::ThreadPool;
use rayon_core::ThreadPoolBuilder;

#[derive(Debug)]
pub struct Threads(rayon_core::ThreadPool);

impl Threads {
    /// A pool of `lanes`, of which the calling thread is one. So it takes over the task of any other that is slow to wake, as
    /// threads on a shared machine often are.
    pub fn start(lanes: usize) -> anyhow::Result<Threads> {
        let builder = ThreadPoolBuilder::new()
            .num_threads(lanes)
            .use_current_thread()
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
