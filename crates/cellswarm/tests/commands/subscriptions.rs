//! The subscriptions of the Rust client.

use std::time::Duration;

use cellswarm_client::{Client, Notification, PatternNotification};

use crate::project::Project;

#[tokio::test]
async fn time_in_buffers_counts_toward_the_expiry() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let client = Client::new(cluster.build_client_config()).unwrap();
    let source = r#"export default { start(cell) {
        cell.emitText("valve", "ON", { expiresInMs: 1000 });
        cell.emitText("pump", "ON", { expiresInMs: 1000, fallback: "OFF" });
        cell.emitText("fan", "ON", { expiresInMs: 60000 });
    }, arm(cell) { cell.emitText("ready", "ON"); } };"#;
    std::fs::write(project.get_path("relay.ts"), source).unwrap();
    project.run_command("deploy relay.ts --type relay").await;
    let cell = "relay/a".parse().unwrap();
    client.call(&cell, "arm", "").await.unwrap();
    let mut subscription = client.subscribe_to_events(&cell, Some(Default::default()));
    subscription.receive_notification().await.unwrap();
    let pattern = "relay/*".parse().unwrap();
    let mut pattern_subscription = client.subscribe_to_pattern(&pattern, None, None).await.unwrap();
    let checkpoint = pattern_subscription.checkpoint().unwrap().to_owned();
    client.call(&cell, "start", "").await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;

    assert_eq!(subscription.receive_notification().await.unwrap(), Notification::Gap);
    loop {
        match pattern_subscription.receive_notification().await.unwrap() {
            PatternNotification::Gap(_) => break,
            PatternNotification::Event(_, event) => assert_eq!(event.name, "ready"),
            PatternNotification::Unavailable(_) => {}
        }
    }
    for (name, payload) in [("pump", "OFF"), ("fan", "ON")] {
        let Ok(Notification::Event(event)) = subscription.receive_notification().await else {
            panic!("expected the event {name}");
        };
        let pattern_event = loop {
            match pattern_subscription.receive_notification().await.unwrap() {
                PatternNotification::Event(_, event) if event.name != "ready" => break event,
                _ => {}
            }
        };
        for event in [event, pattern_event] {
            assert_eq!((event.name.as_str(), &event.payload[..]), (name, payload.as_bytes()));
            assert_eq!(event.is_fallback, name == "pump");
            assert!(event.expires_in < Some(Duration::from_millis(58_500)));
        }
    }

    let mut resumed = client.resume_pattern(&pattern, Some("fan"), &checkpoint).await.unwrap();
    let notification = resumed.receive_notification().await.unwrap();
    assert!(matches!(notification, PatternNotification::Event(_, event) if event.name == "fan"));
}
