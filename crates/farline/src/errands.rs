//! Starts long work on many nodes, and waits for all of it.

use crate::{Client, Error, Result, random};
use farline_protocol::model::errand::{self, Errand, Finding};
use farline_protocol::model::ids::ErrandId;
use farline_protocol::wire::message::{Answer, Question};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// How long one call may take, and how long a node may leave them all unanswered.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_millis(200);

/// How far a checkpoint, a verification or a restore has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// What the nodes are doing, in a word.
    pub stage: &'static str,
    /// How much of this stage is behind them.
    pub done_bytes: u64,
    /// How much there is, as far as is known yet.
    pub total_bytes: u64,
}

/// One node's share of the work.
struct Followed {
    address: SocketAddr,
    /// Until the node is known to have started it.
    errand: Option<Errand>,
    heard: Instant,
    done_bytes: u64,
    total_bytes: u64,
    finding: Option<Finding>,
}

impl Client {
    /// Puts a question to each node once.
    pub(crate) fn ask_each(
        &mut self,
        questions: impl IntoIterator<Item = (SocketAddr, Question)>,
    ) -> Vec<Result<Answer>> {
        let deadline = self.connection.deadline().min(self.connection.now() + CALL_TIMEOUT);
        let ask = |(address, question)| {
            let token = self.awaited_token();
            self.connection.session.ask(token, deadline, Some(address), &question);
            token
        };
        let tokens: Vec<_> = questions.into_iter().map(ask).collect();
        tokens.into_iter().map(|token| self.await_answer(token)).collect()
    }

    /// Starts an errand on each of these nodes, and returns what they find, in the same order.
    pub(crate) fn run_errands(
        &mut self,
        stage: &'static str,
        errands: impl IntoIterator<Item = (SocketAddr, Errand)>,
        observe: &mut dyn FnMut(Progress),
    ) -> Result<Vec<Finding>> {
        let errands = errands.into_iter().map(|(address, errand)| (address, Some(errand)));
        self.follow_errands(stage, ErrandId(random::draw()), errands, observe)
    }

    /// As [`run_errands`](Self::run_errands), where `None` is one that has been started already. It ends
    /// at the first failure.
    pub(crate) fn follow_errands(
        &mut self,
        stage: &'static str,
        id: ErrandId,
        errands: impl Iterator<Item = (SocketAddr, Option<Errand>)>,
        observe: &mut dyn FnMut(Progress),
    ) -> Result<Vec<Finding>> {
        let follow = |(address, errand)| Followed {
            address,
            errand,
            heard: Instant::now(),
            done_bytes: 0,
            total_bytes: 0,
            finding: None,
        };
        let (mut nodes, mut pause): (Vec<_>, _) = (errands.map(follow).collect(), Duration::from_millis(2));
        loop {
            let done_bytes = nodes.iter().map(|node| node.done_bytes).sum();
            observe(Progress {
                stage,
                done_bytes,
                total_bytes: nodes.iter().map(|node| node.total_bytes).sum(),
            });
            let busy: Vec<_> = nodes.iter_mut().filter(|node| node.finding.is_none()).collect();
            if busy.is_empty() {
                return Ok(nodes.into_iter().filter_map(|node| node.finding).collect());
            }
            std::thread::sleep(pause);
            pause = (2 * pause).min(PAUSE_MAX);
            let answers = self
                .ask_each(busy.iter().map(|node| (node.address, Question::Errand(id, node.errand.clone()))));
            if self.connection.is_interrupted() {
                return Err(Error::Failed(format!("{stage} was interrupted")));
            }
            let patience = SILENCE_LIMIT.min(self.connection.options.timeout);
            for (node, answer) in busy.into_iter().zip(answers) {
                let failed =
                    |reason| Error::Failed(format!("{stage} failed on node {}: {reason}", node.address));
                match answer {
                    Ok(Answer::Errand(errand::Progress::Running { done_bytes, total_bytes })) => {
                        (node.done_bytes, node.total_bytes) = (done_bytes, total_bytes);
                        (node.errand, node.heard) = (None, Instant::now());
                    }
                    Ok(Answer::Errand(errand::Progress::Over(result))) => {
                        (node.finding, node.done_bytes) = (Some(result.map_err(failed)?), node.total_bytes);
                    }
                    Ok(other) => return Err(Error::unexpected(other)),
                    Err(Error::TimedOut(_) | Error::Unknown { .. }) if node.heard.elapsed() < patience => {}
                    Err(Error::TimedOut(reason) | Error::Unknown { reason, .. }) => {
                        return Err(failed(reason));
                    }
                    Err(other) => return Err(other),
                }
            }
        }
    }
}

/// For any finding but the one that the errand ends with.
pub(crate) fn unexpected(finding: Finding) -> Error {
    Error::unexpected(Answer::Errand(errand::Progress::Over(Ok(finding))))
}
