#include "net/mailbox.h"

#include <gtest/gtest.h>

#include <future>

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

}  // namespace
}  // namespace halograph
