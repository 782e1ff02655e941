//! A TCP proxy at a node's advertised address.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;

/// It runs until the test's runtime stops.
pub struct Proxy {
    pub address: String,
    target: watch::Sender<Option<String>>,
    close_request: Arc<Notify>,
    round_trip: watch::Sender<Duration>,
    blocked_dialers: watch::Sender<Vec<&'static str>>,
}

impl Proxy {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (target, current_target) = watch::channel(None::<String>);
        let (round_trip, current_round_trip) = watch::channel(Duration::ZERO);
        let (blocked_dialers, current_dialers) = watch::channel(Vec::new());
        let close_request = Arc::new(Notify::new());
        let shared_request = close_request.clone();
        tokio::spawn(async move {
            while let Ok((inbound, _)) = listener.accept().await {
                if let Some(target) = current_target.borrow().clone() {
                    let (round_trip, dialers) = (current_round_trip.clone(), current_dialers.clone());
                    let is_closing = shared_request.clone().notified_owned();
                    tokio::spawn(async move {
                        tokio::select! {
                            _ = forward_connection(inbound, target, round_trip, dialers) => {}
                            () = is_closing => {}
                        }
                    });
                }
            }
        });
        Self { address, target, close_request, round_trip, blocked_dialers }
    }

    /// Forwards new connections to `target`. Open connections are unaffected, as by a change to a DNS name.
    pub fn set_target(&self, target: &str) {
        self.target.send_replace(Some(target.into()));
    }

    /// Delays the node's responses on all connections by `round_trip`.
    pub fn set_round_trip(&self, round_trip: Duration) {
        self.round_trip.send_replace(round_trip);
    }

    pub fn get_target(&self) -> String {
        self.target.borrow().clone().expect("the proxy accepts connections")
    }

    /// Closes new connections at once.
    pub fn refuse_connections(&self) {
        self.target.send_replace(None);
    }

    /// Closes the open connections of the nodes `names`, and stalls their new ones.
    pub fn set_blocked_dialers(&self, names: &[&'static str]) {
        self.blocked_dialers.send_replace(names.to_vec());
    }

    pub fn close_open_connections(&self) {
        self.close_request.notify_waiters();
    }
}

async fn forward_connection(
    inbound: TcpStream,
    target: String,
    delay: watch::Receiver<Duration>,
    mut blocked_dialers: watch::Receiver<Vec<&'static str>>,
) -> std::io::Result<()> {
    let mut hello = [0; 256];
    let length = inbound.peek(&mut hello).await?;
    // The hello has the dialer's name after the length of that name.
    let is_dialer = |name: &&str| {
        let field = [&[name.len() as u8], name.as_bytes()].concat();
        hello[..length].windows(field.len()).any(|bytes| bytes == field)
    };
    blocked_dialers.wait_for(|names| !names.iter().any(is_dialer)).await.ok();
    tokio::select! {
        biased;
        true = async { blocked_dialers.wait_for(|names| names.iter().any(is_dialer)).await.is_ok() } => Ok(()),
        result = copy_bytes(inbound, target, delay) => result,
    }
}

async fn copy_bytes(mut inbound: TcpStream, target: String, delay: watch::Receiver<Duration>) -> std::io::Result<()> {
    let mut outbound = TcpStream::connect(target).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let ((mut requests, mut client), (mut responses, mut server)) = (inbound.split(), outbound.split());
    let (sender, mut chunks) = mpsc::channel(4096);
    let forward_requests = async {
        tokio::io::copy(&mut requests, &mut server).await?;
        server.shutdown().await
    };
    let read_responses = async move {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = responses.read(&mut buffer).await? {
            let due_at = Instant::now() + *delay.borrow();
            sender.send((due_at, buffer[..length].to_vec())).await.ok();
        }
        Ok(())
    };
    let write_responses = async {
        while let Some((due_at, chunk)) = chunks.recv().await {
            if due_at > Instant::now() {
                tokio::time::sleep_until(due_at).await;
            }
            client.write_all(&chunk).await?;
        }
        client.shutdown().await
    };
    tokio::try_join!(forward_requests, read_responses, write_responses).map(drop)
}
