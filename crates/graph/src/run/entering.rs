//! How a part takes its place in a run, which it begins, joins or resumes, and how it gives that up.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use farline::{Client, Error};
use farline_group::{Group, Plan};

use super::charter::{self, Charter, ENDED, FREE, Inputs, Run, Settings, Share};
use crate::clustering::state::{Stage, State};

/// So a lost worker's share goes to several others.
const PARTITIONS_PER_WORKER: usize = 8;
/// So the largest exchange takes one window, and waits for the slowest worker once.
const WINDOW_BYTES_PER_EDGE: usize = 4;
/// Within these bounds a window has [`WINDOW_BYTES_PER_EDGE`] for each of a worker's edges.
/// A larger one would make a long read, whose state the nodes would have to keep.
const WINDOW_BYTES: RangeInclusive<usize> = (256 << 10)..=(2 << 20);
/// In a large run both bounds rise, so that what one worker has for another is worth a read, and a step is worth its barrier.
const WINDOW_BYTES_PER_WORKER: RangeInclusive<usize> = (4 << 10)..=(16 << 10);
/// How long the workers of another process with this part's number get to show themselves.
const LOOKS: usize = 30;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// What a part comes with.
pub struct Applicant<'a> {
    pub settings: Settings,
    pub part: usize,
    pub inputs: Option<Inputs<'a>>,
    /// Whether its `--out` is its `--from`, or a file in that folder.
    pub replaces_earlier: bool,
    /// A guess, for this part alone.
    pub edges: u64,
}

/// A part's place in a run.
pub struct Place {
    pub run: Run,
    pub nonce: u64,
    pub charter: Charter,
    pub token: u64,
    /// The parent is no member.
    pub group: Group,
    /// Those of the part's workers in the group.
    pub numbers: Range<u32>,
    /// That of each part's share when this part came, if it has files.
    pub pulses: Vec<Option<u64>>,
}

impl Applicant<'_> {
    /// Returns nothing if a living process has the place.
    pub fn enter(&self, client: &mut Client, name: &str) -> Result<Option<Place>> {
        loop {
            match self.try_to_enter(client, name) {
                // A run of that name has ended meanwhile.
                Err(error) if matches!(error.downcast_ref(), Some(Error::NoSuchTable(_))) => {}
                other => return other,
            }
        }
    }

    fn try_to_enter(&self, client: &mut Client, name: &str) -> Result<Option<Place>> {
        let Self { settings, part, inputs, .. } = *self;
        let run = Run::provide(client, name, settings.parts)?;
        run.propose(client, &self.charter())?;
        let (nonce, charter) = run.charter(client)?;
        if nonce == ENDED {
            run.discard(client)?;
            bail!(Error::NoSuchTable(name.into()));
        }
        let advice = format!("give another --run, or drop that one with `farline discard {name}`");
        let Some(charter) = charter else {
            bail!("another release of farline has begun the run {name}; {advice}")
        };
        let difference = self.dispute_other_files(client, &run, nonce, charter.settings)?;
        ensure!(
            Settings { format: settings.format, ..charter.settings } == settings,
            "the run {name} was begun as `{}`, and this is `{settings}`; {advice}",
            charter.settings
        );
        let (holder, known) = run.place(client, part)?;
        let group_name = run.group_name(nonce);
        if let Some(difference) = difference.or(self.difference(client, &group_name, known.as_ref())?) {
            bail!("the run {name} was begun with {difference}; {advice}");
        }

        // The run has checked its own inputs, and the group's name has the run's nonce.
        Group::create(client, &group_name, "", &plan(&charter)?)?;
        if !is_current(client, name, nonce)? {
            Group::remove(client, &group_name)?;
        }
        let group = Group::open(client, &group_name, "", None)?;
        let pulses = (0..settings.parts).filter(|_| inputs.is_some());
        let pulses =
            pulses.map(|part| Ok(run.place(client, part)?.1.map(|it| it.pulse))).collect::<Result<_>>()?;
        let (token, numbers) = (charter::new_token(), numbers(part, settings));
        let place = Place { run, nonce, charter, token, group, numbers, pulses };
        if (holder != FREE && is_manned(client, &place.group, &place.numbers)?)
            || !place.run.pass_place(client, part, [holder, place.token], inputs)?
        {
            return Ok(None);
        }
        place.group.evict(client, place.numbers.clone())?;
        place.run.raise_format(client, nonce, charter)?;
        Ok(Some(place))
    }

    /// What the part has come with before, if that was something else.
    fn difference(
        &self,
        client: &mut Client,
        group_name: &str,
        known: Option<&Share>,
    ) -> Result<Option<String>> {
        let Some((known, Inputs { graph, earlier })) = known.zip(self.inputs) else { return Ok(None) };
        if known.files.digest != graph.digest {
            return Ok(Some("another graph, or another layout of it".into()));
        }
        Ok(match (&known.earlier, earlier) {
            (None, None) => None,
            (None, Some(_)) => Some("no --from".into()),
            (Some(known), Some(given)) if known.digest == given.digest => None,
            // The run itself may have replaced it.
            (Some(known), Some(given))
                if self.replaces_earlier
                    && known.path() == given.path()
                    && is_writing(client, group_name)? =>
            {
                None
            }
            (Some(known), _) => {
                Some(format!("another --from, namely what {} held then", known.name().display()))
            }
        })
    }

    /// How the run's files for this part differ. Unless a living process stands by those, the other parts must not go on with them.
    fn dispute_other_files(
        &self,
        client: &mut Client,
        run: &Run,
        nonce: u64,
        settings: Settings,
    ) -> Result<Option<String>> {
        if self.part >= settings.parts || settings.parts == 1 {
            return Ok(None);
        }
        let (holder, share) = run.place(client, self.part)?;
        let difference = self.difference(client, &run.group_name(nonce), share.as_ref())?;
        let Some(share) = share.filter(|_| difference.is_some()) else { return Ok(None) };
        let is_manned = match Group::open(client, &run.group_name(nonce), "", None) {
            Err(Error::NoSuchTable(_)) => false,
            group => holder != FREE && is_manned(client, &group?, &numbers(self.part, settings))?,
        };
        if !is_manned {
            run.dispute(client, self.part, holder, share)?;
        }
        Ok(difference)
    }

    fn charter(&self) -> Charter {
        let Settings { seed, parts, workers, .. } = self.settings;
        let [least, most] = [RangeInclusive::start, RangeInclusive::end]
            .map(|bound| (parts * workers * bound(&WINDOW_BYTES_PER_WORKER)).max(*bound(&WINDOW_BYTES)));
        Charter {
            settings: self.settings,
            seed: seed.unwrap_or_else(|| fastrand::u32(..).into()),
            window_bytes: (self.edges as usize / workers)
                .saturating_mul(WINDOW_BYTES_PER_EDGE)
                .clamp(least, most),
        }
    }
}

/// Whether the run with this nonce has not ended.
pub fn is_current(client: &mut Client, name: &str, nonce: u64) -> Result<bool> {
    match Run::open(client, name).map_err(Into::into).and_then(|run| run.charter(client)) {
        Err(error) if matches!(error.downcast_ref(), Some(Error::NoSuchTable(_))) => Ok(false),
        other => Ok(other?.0 == nonce),
    }
}

/// Whether the run has come to its output.
fn is_writing(client: &mut Client, group_name: &str) -> Result<bool> {
    let (stage, state) = match Group::open(client, group_name, "", None) {
        Err(Error::NoSuchTable(_)) => return Ok(false),
        group => group?.committed(client)?,
    };
    Ok(stage > 0 && matches!(State::decode(&state)?.stage, Stage::Output | Stage::Done(_)))
}

fn plan(charter: &Charter) -> Result<Plan> {
    let workers = charter.settings.parts * charter.settings.workers;
    Ok(Plan {
        min_members: workers.try_into()?,
        window_bytes: charter.window_bytes,
        ..Plan::new((workers * PARTITIONS_PER_WORKER).try_into()?)
    })
}

fn numbers(part: usize, settings: Settings) -> Range<u32> {
    (part * settings.workers) as u32..((part + 1) * settings.workers) as u32
}

/// Whether any worker with one of these numbers shows life.
fn is_manned(client: &mut Client, group: &Group, numbers: &Range<u32>) -> Result<bool> {
    for _ in 0..LOOKS {
        if let Some(living) = group.living_members(client)? {
            return Ok(living.iter().any(|number| numbers.contains(number)));
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    Ok(false)
}
