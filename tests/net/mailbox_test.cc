#include "net/mailbox.h"

#include <gmock/gmock.h>

#include <atomic>
#include <future>

#include "tests/support/error_matchers.h"
#include "tests/support/wait_until.h"

namespace halograph {
namespace {

TEST(MailboxTest, DefersTheHandlersOfARoundUntilTheAwaitedMessageArrives) {
  Mailbox mailbox(get_system_runtime());
  std::vector<Bytes> messages;
  for (const PartitionId peer : {1, 2}) {
    mailbox.post_receive({.peer = peer}, [&](Bytes message) { messages.push_back(std::move(message)); });
  }
  std::future<bool> consumer = std::async(std::launch::async, [&] {
    return mailbox.run_handlers({.peer = 1}, [&] { return messages.size() == 2; }, /*may_block=*/true);
  });
  EXPECT_TRUE(wait_until([&] { return mailbox.is_consumer_waiting(); }));

  mailbox.push_message({.peer = 2}, "early");
  EXPECT_TRUE(mailbox.is_consumer_waiting());
  mailbox.push_message({.peer = 1}, "awaited");

  EXPECT_TRUE(consumer.get());
  EXPECT_EQ(messages, (std::vector<Bytes>{"early", "awaited"}));
}

TEST(MailboxTest, RunsAnEagerHandlerWithoutTheConsumerAndWakesItOnlyForTheAwaitedQueue) {
  Mailbox mailbox(get_system_runtime());
  std::atomic<int> message_count = 0;
  mailbox.push_message({.tag = 0}, "before the receive");
  for (const uint8_t tag : {0, 1, 2}) {
    mailbox.post_receive({.tag = tag}, [&](const Bytes& /*message*/) { ++message_count; }, /*is_eager=*/true);
  }
  EXPECT_EQ(message_count, 1);
  std::future<bool> consumer = std::async(std::launch::async, [&] {
    return mailbox.run_handlers({.tag = 2}, [&] { return message_count == 3; }, /*may_block=*/true);
  });
  EXPECT_TRUE(wait_until([&] { return mailbox.is_consumer_waiting(); }));

  mailbox.push_message({.tag = 1}, "another queue");
  EXPECT_EQ(message_count, 2);
  EXPECT_TRUE(mailbox.is_consumer_waiting());
  mailbox.push_message({.tag = 2}, "awaited");
  EXPECT_TRUE(consumer.get());
}

TEST(MailboxTest, AWaitThrowsTheExceptionOfAnEagerHandler) {
  Mailbox mailbox(get_system_runtime());
  mailbox.post_receive(
      {.tag = 1}, [](const Bytes& message) { throw_error(ErrorCode::kCorruption, "{}", message); },
      /*is_eager=*/true);
  std::future<bool> consumer = std::async(std::launch::async, [&] {
    return mailbox.run_handlers({.tag = 2}, [] { return false; }, /*may_block=*/true);
  });
  EXPECT_TRUE(wait_until([&] { return mailbox.is_consumer_waiting(); }));
  mailbox.push_message({.tag = 1}, "damaged");
  EXPECT_THAT([result = consumer.share()] { result.get(); }, throws_error(ErrorCode::kCorruption, "damaged"));
}

}  // namespace
}  // namespace halograph
