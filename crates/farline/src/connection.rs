//! The program's side of a client: it takes the [`Driver`] for each call, and waits on its sockets.

use crate::arrival::Arrival;
use crate::attendant::Attendant;
use crate::clock::Clock;
use crate::driver::{Driver, STOP_MIN};
use crate::interrupt::{INTERRUPT_INTERVAL, Interrupt};
use crate::lookup::Lookup;
use crate::opening::Opening;
use crate::shared::Shared;
use crate::steward::Pipes;
use crate::time_left::Call;
use crate::{Error, Options, Result, random};
use farline_config::ClusterName;
use farline_protocol::Time;
use farline_protocol::timing::PROMISED_SETTLING;
use farline_protocol::wire::message::ClientMetadata;
use farline_transport::machine_back_off;
use std::net::SocketAddr;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

/// How long past its deadline a load waits for its last steps to be settled.
const SETTLING_PATIENCE: Duration = Duration::from_millis(250);

pub(crate) struct Connection {
    pub shared: Arc<Shared>,
    pub options: Options,
    pub name: ClusterName,
    /// The engine's, as of the last poll.
    pub description: Option<ClientMetadata>,
    /// How much of the timeout the waits for the configuration store and for its turn have used.
    pub opening_took: Duration,
    /// The [present call](crate::time_left), if that has several steps.
    pub call: Option<Call>,
    /// Where the nodes were said to be when this was opened.
    pub first_addresses: Vec<SocketAddr>,
    pub arrival: Arrival,
    interrupt: Option<Interrupt>,
    clock: Clock,
}

impl Connection {
    /// Waits until the configuration store names the cluster's nodes, if it `needs_map`, or else until that answers.
    pub fn open(cluster: &str, mut options: Options, needs_map: bool) -> Result<Connection> {
        options.route = options.route.overridden()?;
        let fail = |reason: &dyn std::fmt::Display| Error::Connect {
            cluster: cluster.into(),
            reason: reason.to_string(),
        };
        let name =
            cluster.parse().and_then(|it: ClusterName| it.identified()).map_err(|error| fail(&error))?;
        let secret = crate::knock::secret_of(&name).map_err(|error| fail(&error))?;
        // A process that is short of threads cannot do without this one.
        let lookup = Lookup::start(&name).map_err(|error| fail(&error))?;
        let attendant = Attendant::of_this_process();
        let (clock, mut interrupt) = (attendant.clock(), options.is_interrupted.take().map(Interrupt::new));
        let opening = Opening::wait(&name, lookup, &clock, (&options, needs_map), &mut interrupt)
            .map_err(|reason| fail(&reason))?;
        let (opening_took, first_addresses) = (opening.took, opening.nodes.addresses.clone());
        let back_off = machine_back_off(&secret).counting_from(clock.origin());
        let arrival = Arrival::new(back_off.clone(), random::draw() as u16);
        let pipes = Pipes::new(secret.clone(), options.on_commit_step.is_some())?;
        let mut driver =
            Driver::new(name.clone(), secret, back_off, opening, &mut options, Arc::clone(&attendant));
        driver.pipes = pipes;
        let shared = Shared::enrol(driver, attendant);
        Ok(Connection {
            shared,
            options,
            name,
            description: None,
            opening_took,
            call: None,
            first_addresses,
            arrival,
            interrupt,
            clock,
        })
    }

    /// Waits until it is this client's turn to [connect](crate::arrival).
    pub fn await_turn(&mut self) {
        let (timeout, mut waited) = (self.options.timeout.saturating_sub(self.opening_took), Duration::ZERO);
        let turn_max = if self.options.timeout_skips_stops { STOP_MIN } else { Duration::MAX };
        while let Some(pause) = self.arrival.pause(waited, timeout, self.now())
            && !self.is_interrupted()
        {
            let began = self.now();
            std::thread::sleep(pause);
            waited += (self.now() - began).min(turn_max);
        }
        self.opening_took += waited;
    }

    /// None of the program's code may run while this is held.
    #[inline]
    pub fn driver(&self) -> MutexGuard<'_, Driver> {
        self.shared.lock()
    }

    /// For a call that starts an operation at `now`.
    #[inline]
    pub fn driver_at(&self, now: Time) -> MutexGuard<'_, Driver> {
        let mut driver = self.driver();
        driver.attend(now);
        driver
    }

    /// Has the attendant see to an operation that has been started, if the program does not.
    #[inline]
    pub fn have_watched(&self, mut driver: MutexGuard<'_, Driver>) {
        if !driver.is_watched {
            self.shared.expect_program(&mut driver);
        }
    }

    pub fn attendant(&self) -> Arc<Attendant> {
        Arc::clone(&self.shared.attendant)
    }

    pub fn now(&self) -> Time {
        self.clock.now()
    }

    /// The deadline for an operation that starts now.
    pub fn deadline(&self) -> Time {
        self.now().saturating_add(self.time_left())
    }

    /// The time to within a few milliseconds, at a fraction of the cost.
    #[inline]
    pub fn roughly_now(&self) -> Time {
        self.clock.roughly_now()
    }

    pub fn is_interrupted(&mut self) -> bool {
        self.interrupt.as_mut().is_some_and(Interrupt::has_come)
    }

    /// Sends and receives until something is done, until the driver `has_result`, or for `wait`.
    pub fn poll(&mut self, wait: Duration, has_result: impl Fn(&Driver) -> bool) {
        if self.is_interrupted() {
            return self.driver().engine.interrupt();
        }
        let has_news =
            |driver: &Driver| driver.engine.has_done() || driver.results.has_news || has_result(driver);
        let mut driver = self.shared.lock();
        let mut now = self.clock.now();
        let until = now.saturating_add(wait);
        let mut wake = driver.drive(now);
        let longest = if self.interrupt.is_some() { INTERRUPT_INTERVAL } else { Duration::from_secs(1) };
        loop {
            let limit = if has_news(&driver) { Duration::ZERO } else { wake.min(until).saturating_sub(now) };
            let limit = limit.min(longest.max(driver.engine.rest()));
            driver.exchange(limit);
            now = self.clock.now();
            wake = driver.drive(now);
            if has_news(&driver) || now >= until {
                break;
            }
            let is_asking = self.interrupt.as_ref().is_some_and(Interrupt::is_due);
            if driver.is_watched || is_asking {
                self.shared.expect_program(&mut driver);
            }
            if is_asking || self.shared.is_wanted() {
                drop(driver);
                let is_interrupted = self.interrupt.as_mut().is_some_and(Interrupt::has_come);
                driver = self.shared.lock_in_line();
                if is_interrupted {
                    driver.engine.interrupt();
                    break;
                }
                now = self.clock.now();
            }
        }
        driver.results.has_news = false;
        driver.flush();
        self.shared.expect_program(&mut driver);
        copy_if_changed(&mut self.description, &driver);
    }

    pub fn copy_description(&mut self) {
        copy_if_changed(&mut self.description, &self.shared.lock());
    }

    /// Ends the session, and waits a little for the next. Returns whether that has come, after which nothing that ended
    /// as unknown can happen.
    pub fn settle_unknown_updates(&mut self) -> bool {
        // A program that is interrupted usually ends, and asks nothing. It must outlast what a crash would leave behind.
        let until = self.now() + if self.is_interrupted() { PROMISED_SETTLING } else { SETTLING_PATIENCE };
        let mut driver = self.driver();
        driver.engine.settle_unknown_updates();
        loop {
            let now = self.now();
            let wake = driver.drive(now);
            let is_over = !driver.engine.is_settling() || now >= until;
            driver.exchange(if is_over { Duration::ZERO } else { wake.min(until).saturating_sub(now) });
            if is_over {
                break;
            }
        }
        self.shared.expect_program(&mut driver);
        !driver.engine.is_settling()
    }
}

fn copy_if_changed(copy: &mut Option<ClientMetadata>, driver: &Driver) {
    let version = |description: &ClientMetadata| (description.map.cluster, description.version);
    if driver.engine.description().map(version) != copy.as_ref().map(version) {
        *copy = driver.engine.description().cloned();
    }
}
