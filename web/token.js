// The token is in each tab's sessionStorage, so it ends with the last tab. Open tabs pass it to new ones.

const TOKEN_KEY = "halograph-token";

// Only pages of this origin receive its messages.
const channel = new BroadcastChannel(`${TOKEN_KEY} ${location.pathname}`);

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

function storeToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

// Signs every tab in or, with null, out.
export function setToken(token) {
  storeToken(token);
  channel.postMessage({ token });
}

// Calls `handleChange` whenever another tab has changed or supplied the token.
export function followOtherTabs(handleChange) {
  channel.onmessage = ({ data }) => {
    if (data.isRequest) {
      if (getToken()) channel.postMessage({ token: getToken() });
    } else if (data.token !== getToken()) {
      storeToken(data.token);
      handleChange();
    }
  };
  if (!getToken()) channel.postMessage({ isRequest: true });
}
